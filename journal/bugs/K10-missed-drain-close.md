# A drain's close could be missed (K10)

**Found by** a model that audited real gateways.

**How it showed.** A phone got a reset or a timeout in place of the drain's code.

**Cause.** QUIC repeats a close only in answer to a packet. A quiet phone sends none until the closing period is over, and at the drain's deadline there is
no such period.

**Fix.** A client answers its server's close with one of its own, as RFC 9000 10.2.2 allows. A drain repeats its close until it has that answer, ever more
rarely, for `close_timeout` or until its deadline. A phone that changes port meanwhile is told at its next packet.

**Rejected.** Three copies, our first fix, only moved the limit. Keeping every connection until the deadline would make each drain take all of its time.

**What no system can do.** If every copy is lost until the deadline, the process ends, and the phone learns of it by a reset or a timeout. A close that the
deadline itself brings about has its three copies sent together.

**Tests.** `a_quiet_phone_hears_a_drains_close_although_three_copies_are_lost` and `a_drain_repeats_its_close_through_an_outage_…` in
`moorline-core/tests/faults/own_close/last_packet.rs`. A test that demanded the code after the process had ended was retired.
`a_phone_that_is_out_of_reach_in_a_drain_hears_the_code_if_…` demands it after every outage that ends before the deadline, and a reset or a timeout after the others.

**Cost.** One more packet from a client for each close. A phone that has vanished, or whose stack neither answers [nor resets](lines-1-match-holds-the-drain.md), gets some 15 copies and
keeps a drain from ending for up to 10 s, within its deadline.
