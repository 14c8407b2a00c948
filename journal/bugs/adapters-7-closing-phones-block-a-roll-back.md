# adapters-7: phones whose close crossed a stop made a roll-back fail

**Found by** a model that tested the handles' take-over. It came with [the wait for stops](cuts-8-roll-back-confirms-discarded-bytes.md).

**How it showed.** 100 near, healthy phones a second sent a record and closed, and the server stopped each stream after reading it.
11 of 13 roll-backs to `ddf82da` failed, each after six freezes. Nothing was lost.

**Cause.** The freeze looked in the spool only for ACKs of the stops. A phone that has closed never acknowledges a later packet, and each freeze had new ones.

**Fix.** An authenticated CONNECTION_CLOSE in the spool is an answer too. Its sender has had its verdict and takes no ACK any more (RFC 9000 10.2),
so `ddf82da` can confirm nothing to it, whatever it acknowledges. Only the freeze notes this. The connection and its record are unchanged, and whoever
serves next reads the close from the spool. If a close is lost, the repeated stops draw another.

**Replaced.** A first fix (`b07071e`) marked the stops as acknowledged on a close. It passed the finder's script too, but changed the streams' state, which this one does not.

**Tests,** in `moorline-core/tests/faults/take_over/roll_back.rs`. `a_roll_back_passes_beside_a_phone_whose_close_has_crossed_a_stop` failed before.
`a_close_excuses_no_other_phone_from_hearing_its_stop` guards the refusal, and passed before too. On real sockets,
`a_roll_back_does_not_wait_for_a_phone_whose_close_has_crossed_its_stop` failed before as well.

| Roll-backs to the real `ddf82da`, with the finder's program | Passed | Confirmed and not stored |
|---|---|---|
| `stop` or `stop_and_keep`, at a round trip of 120 ms, before | 0 of 5 | 0 |
| After, at 30 and 120 ms | 14 of 14, within 0.2 s | 0 |
| `stop`, with 5% loss | 4 of 4 | 0 |
| Every other phone sends more bytes and its FIN across the stop | 16 of 16 | 0 of 918 such phones |

**Two false alarms.** A first form of the last run counted one or two in each roll-back. Such streams lie whole in the spool, so `ddf82da`'s reader has their bytes
before it stops them. Once that reader stored what was there, all 23 that were confirmed were stored. And the case `keep-store` lost 82 records, until the program's build for `ddf82da` had that case too.

**Cost.** A set of keys in a freeze for version 1. No wait is longer.

**What stays.** A phone whose close never arrives counts as [out of reach](settles-3-roll-back-never-commits.md). So does one that answers only with a stateless reset.
