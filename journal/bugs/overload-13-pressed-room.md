# overload-13: past half of the budget, an eager member had 0.3 s

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones. The simulator's rooms then
found the sibling.

**How it showed.** With 53% held, a reader 200 ms away was reset 0.5 s into a burst of 500 KB. The sibling: in a group of up to
64, an eager reader was reset at once if a burst came while it was at the end of its window.

**Cause.** Urgency began at a quarter of the log's limit, which pressure lowers. The small groups' rule took "out of credit" for
"does not read", although credit may be on its way.

**Fix.** Urgency begins at 4 MiB whatever the limit. The small groups' rule needs a peer that has acknowledged all that it was
sent, and given no credit, for as long as the
budget waits: four probe timeouts, and at least a second. With two, 6 of 5,000 rooms still reset a reader whose credit was lost once.

**Test.** `memory_pressure_does_not_cut_the_time_that_a_slow_path_has` and
`a_burst_does_not_reset_a_reader_whose_credit_is_on_its_way` in `moorline-core/tests/streams/group_lag.rs`.

**Cost.** Under pressure a slow member can hold publishers up for 9 s.
