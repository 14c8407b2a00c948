# Publishers wait for members on other gateways

## The problem

On the shards a backed-up room first held only the publishers on its own gateway. [A tester](second-record-of-raw-groups.md) had a game server send 128 MiB with `publish_or_wait`
to one member on another gateway, which read 3 MB/s without a pause. It was reset after 4 s, at the hard limit of 48 MiB. The cluster with keepers delivered everything.

## Options

| | |
|---|---|
| Stop reading the shard's feed | The log already slows a shard for a reader that is 4 MiB behind. But one slow phone would stop every room of its shard. Not built. |
| The leader holds the room's commands back | A gateway has one queue for a shard, so the same. Not built. |
| A full gateway says so, and that holds publishers | One slow phone that is alone on its gateway then sets the room's pace for good, since it trails nobody there. |
| Hold publishers only if every gateway is full | A gateway whose only members are the speakers is never full. |
| **A gateway reports its lag, and is told the others'** | Chosen. It is the rule of a local group: publishers wait for a full log, and a member is slow only beside a quicker one. |

Only a gateway whose furthest member is over 32 KiB behind reports, ten times a second, so a calm room costs nothing. A publishing gateway learns that the room is full
from the answer to its own command, and asks again at each tick. A report lapses after a second, so a dead gateway holds nobody for longer, and a recruit's snapshot needs none.

An earlier try took it that a member elsewhere always keeps up, and reset a phone that was reading a burst. Our first version took a gateway with no report to keep up, after a second's wait.
A reader saw that a dead gateway has no report either, so a steady member would trail a phantom. Now a report of lag asks the other gateways for theirs, and only a fresh answer counts.
Each later message is added to every report, so an old one errs toward sparing.

## What cannot be refused

That cured the game server's case, and not the tester's other one: 3,000 phones say 80 KB each in one room and close, on three gateways with budgets of 32 MiB.
A closing connection's last messages cannot be refused, so they passed every hold.

| Try | The listener |
|---|---|
| Holding publishers | Reset at the hard limit, which was 512 KiB on a gateway that is short of memory |
| With that limit at a quarter of the budget | Reset, at 14 MB |
| And a room's unconfirmed bytes capped at 1 MiB for each gateway | Reset. The cap also refused 6 MB that a program may publish at once on a lone gateway. |
| **And what is past that cap waits in a backlog at its own gateway** | Had all of 20,800 and 23,600 messages, in two runs |

So accepting and sending are now apart: a raw group sends a window of 1 MiB, or a 64th of the budget, and nothing while any gateway is full. A join or a leave keeps its place in that backlog.
The hard limit stays, for more than 16 gateways that all send a whole window to a reader whose gateway has no memory left.

## A wrong reset that came back

With the comparison, `a_room_goes_on_while_one_gateways_log_shrinks_to_a_bound_that_was_cut` lost 26 of 192 members. It had lost 3 with keepers, which was a known issue, and none on the shards.
We had guessed that reviews took the gateway's slowness for the member's. A trace showed something plainer: one victim had gone from 3.5 MB behind to 0.9 in 3 s.
A member that catches up was spared, but never one that keeps the log full, since any reader gains while publishers wait. Now that one is spared too, if it makes up a quarter of its lag in half of its time.
A slow one cannot keep that up, because the log is filled again. The test loses no member on either layer.
