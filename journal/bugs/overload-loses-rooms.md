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
