# A gateway that was cut off one way held its phones (clients-15)

**Found by** a model that tested the C interface.

**How it showed.** With everything to the gateway lost, its ticks still came. The first SILENT came after 16 s, and the failover after 31.

**Cause.** Any packet counted as an answer.

**Fix.** A server is silent too once it has acknowledged nothing for the threshold and 3 s, and then only an acknowledgement ends that. The idle timer is as it was.

**A regression (recloses-3).** The first fix gave no such 3 s. A model that tested the path fixes found that a sudden queue of 2 s then made a failover leave 10 of 10
connections that were still delivering. `a_server_that_is_heard_while_a_queue_holds_its_acknowledgements_up_is_not_silent` failed before the 3 s.

**What is left has no fix.** A sudden queue of over 4 s on the way to one server alone still has it left. Until the first packet comes out, that server gets nothing and so sends
exactly what it would behind a cut. Any longer wait for the one is the same wait for the other. A queue on the phone's own uplink holds the dial up too, and costs nothing:
`a_server_is_not_left_over_a_queue_on_the_phones_own_uplink`. `a_server_is_left_over_a_queue_on_the_way_to_it_alone_only_when_a_cut_would_have_it_left` asserts the limit: both are left at the same tick.

**Test.** `a_server_that_talks_and_acknowledges_nothing_is_silent_until_it_does`, in `moorline-core/tests/faults/unanswered.rs`, failed before.

**Cost.** A server that holds its ACKs back for over 4 s shows as silent. After an outage of that length `on_heard` can come a round trip after the first data.
