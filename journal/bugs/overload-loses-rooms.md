# A replacement under overload reset room streams

[A run at 97% load](../evacuation.md#measured) had reset 5. With five gateways and 5,600 busy phones on one shared core, [the outside check](../cluster-check.md)
had 1,831 resets with no gateway out but those that had left, and messages took up to 31 s. A print at each cause gave:

| cause | count | fix |
|---|---|---|
| A replica had waited 3 s for its attach's answer, on a link that was up | 1,286 replicas | That wait is no longer counted. A cut link ends by itself, and a home that must wait for others says so, with `PutOff`. |
| The home no longer had a member's next entry | 100 members | History was counted from the append, so a gateway that was 3 s behind left its movers none. It is now counted from the last ack. A replica that is waiting asks again at once for a mover that is further behind. A reader's place is kept for 10 s, not 4. |
| The log had been dropped for want of readers | 20 members | The same 10 s. |

A longer history would cost every room memory all the time, for a move that takes over 2 s. Such a move still gives code 3.

Tests: `a_member_waits_for_a_home_whose_answer_is_on_its_way`, `a_member_misses_nothing_when_it_moves_from_a_gateway_that_is_seconds_behind`.
The second passed without its fix at first: a busy room filled the slow link's window, so that gateway sent no ack during the move.

## Why the links were seconds behind

A link's statistics showed a round trip of 227 ms against a least one of 0.13, no loss, a window halved to 50 KB, and 1.4 MB unsent. Keel took the
wait in a busy sibling's socket for its own queue, and gave way to the phones whose messages it carried. Links now use CUBIC.
Four pairs of clusters, each pair at once on the same cores of a busy machine, with the fixes above in both:

| cores | controller | most unsent on a link, MB | a room's p99, s | resets with code 3 |
|---|---|---|---|---|
| 4 | Keel | 2.3, 0.3 | 1.7, 0.9 | 0, 0 |
| 4 | CUBIC | 0.1, 0.2 | 0.9, 0.9 | 0, 0 |
| 3 | Keel | 4.2, 4.8 | 16.9, 10.6 | 2,053, 2,593 |
| 3 | CUBIC | 0.2, 2.1 | 13.7, 9.3 | 0, 11 |

In both of Keel's runs on 3 cores a gateway also went out, which explains part of its resets. Links that lose packets were not compared.
Test: `a_link_does_not_slow_down_for_a_delay_that_it_has_not_caused`.

## What was left

The 11 were members that asked at a new home while their log was still over 3 s from it. That run also lost one closed connection's last five messages,
presumably with its member. The new home cannot tell a slow hand-over from one that a cut link blocks, and members must not wait for that.
A gateway that is starved until it goes out loses its rooms, as a paused one does. [Both were fixed later](../time-loses-nobody.md).
