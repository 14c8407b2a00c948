# known-1: one fault lost a room's confirmed messages

**Found by** the outside check of 0.2.0, and shown to reach `Publisher::confirmed` by the review of the cluster. Both were models.

**How it showed.** A room's home was killed, cut off, or paused for over 0.8 s. Phones whose `close` said "delivered" were never heard: 649 messages in one record.
In the simulator a home that reached nobody confirmed 91 messages, and then dropped its log. A pause of half the judges dropped every log in the cluster.

**Cause.** A log had one copy, which ended with its gateway's term.

**Fix.** [Two keepers](../second-copy.md) have each entry before anybody hears of it, and a copy outlasts its term.

**Tests.** `crates/moorline-sim/tests/room_logs.rs`, and `moorline-sim --groups --one-fault`. These failed before: `a_home_that_reaches_nobody_confirms_nothing`,
`a_pause_of_half_the_judges_loses_no_log_elsewhere`, and 48 of 100 seeds.

**The script** `history/known-k1-paused-home` passes, and so does its control. With the same recorder and four gateways:

| Run | Result |
|---|---|
| A rolling restart from 0.2.0 and back | No breach and no code 3, with 123 hand-overs |
| Kills, pauses, cuts and restarts, one at a time, for 60 s | No gateway gave a message up. The checker reports one stream under K1: it was published on a gateway that was mute for 9 s, and its one listener had code 3 by then. |
| Pauses, cuts and restarts with both releases | No breach. 28 messages were given up, since a log has one copy at an old home. |

**Still open:** a partition that takes both keepers. The design's entry has that, and the cost, which was not timed.
