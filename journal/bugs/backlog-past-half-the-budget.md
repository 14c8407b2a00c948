# Past half of the budget, whole backlogs were offered at once

Streams waited 4.7 to 6.1 s at 6.4 times the capacity, on a budget of 8 MiB. There were three causes. The steps are cumulative, and ranges are over 4 to 6 shifted starts.

| | Longest wait, s |
|---|---|
| A connection that held its share was offered everything. Its backlog need only not grow, so it is offered what it has heard | 3.2 to 3.5 |
| That emptied a stream just before a gap. So a turn takes a quarter of the backlog at most, and does not skim as well | 1.8 to 3.0 |
| A flow that hears one datagram a turn pays its debt, and as a light flow was offered everything again, for 12 ms | **1.8 to 1.9** |
| The first and the third alone | 1.9 to 3.6 |

Hearing two large datagrams a turn gave 4.2 to 6.1 s. Hearing one in two turns failed the test of 1 MiB. The test is `every_stream_moves_once_a_surge_has_filled_half_of_the_budget`.
