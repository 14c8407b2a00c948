# A quiet peer was never told of a dropped reader

**Found** by a model that tested the endings of one connection, on real processes. A client posted 100 KB, finished and dropped its reader. 12 of 12 servers that awaited their stream's failure had heard nothing after 20 s, where 2 s are promised.

**Cause.** The 2 s were looked at only when a STREAM frame came, and then took 64 more frames.

**Fix.** [A timer](../waits-over-a-stop.md), which counts only while the peer answers.

**Tests.** `a_quiet_peer_hears_of_a_dropped_reader_once_the_other_half_has_lain_unread_for_2_s`. `neither_an_outage_nor_a_pause_is_taken_for_an_echo_that_does_not_read` and
`a_quiet_peer_that_reads_slowly_on_another_thread_is_not_taken_for_one_that_does_not_read` guard the other side. The finder's script and its control pass.

**Cost.** That entry has it. Not timed.
