# Accepted bytes missed their deadline in small windows (K71)

**Found by** the simulator, in about 2 seeds of 100,000. A model that followed up other testers' leads traced seed 132068704, and could not show it on real processes.

**Two causes.**

1. Keel lowered its window at the end of a dip, with no loss, under bytes that it had just let in. In seed 1249961901 it went from 44,451 to 4,542 bytes while
   about 5,000 waited for the pacer, and they then needed three round trips.
2. Any piece of up to 1,200 bytes passed accepted bulk data, also a piece of another download. Several streams' pieces took most of a small window.

**Fix.** Keel keeps the old window, and admits no bulk data beyond the new one, until no more than half of the new one waits. Only a whole message passes.

**Rejected.** Scaling what may pass to the window, as the trace suggested. That slows real messages on exactly the paths where they need to pass.

**Tests.** `a_dip_lowers_the_window_only_once_the_bytes_that_were_accepted_under_it_have_left` in `keel/mod.rs`, and
`a_message_passes_accepted_bulk_data_and_a_small_piece_of_a_long_write_does_not` in `streams/admission.rs`. Each failed with its fix taken out. The seeds
themselves prove nothing now, since any change to the transport redraws them.

**Cost.** Not measured.
