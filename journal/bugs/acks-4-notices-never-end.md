# acks-4: two ends acknowledged each other's ACKs without end

**Found by** a model that reviewed 0.1.0.

**How it showed.** Each end had dropped a reader behind a finished half that its peer did not read, and had then discarded ten bytes. They sent 443 datagrams in 20 s, in place of 4.

**Cause.** A notice went ahead of every ACK for as long as the stop was held. It elicits an ACK, which had the other end's notice ahead of it (RFC 9000 13.2.1).

**Fix.** The packets with a notice are remembered, as those with a stop are. Once one has been acknowledged, the notices end until more data is discarded. One is enough for good, since
its receiver then confirms no close. A frame that elicits nothing would need a new type, which 0.1.0 does not know.

One end is enough to break the loop: with 0.1.0 at either end there were 4 and 6 datagrams.

**Tests.** `two_ends_that_warn_each_other_go_quiet_…`, in `moorline-core/tests/faults/given_up/waits.rs`, had 150 datagrams in 5 s without the fix. `a_notice_goes_ahead_of_every_ack_until_…` loses three.
