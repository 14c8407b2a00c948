# What the logs may drop, and who waits

## The problem

A copy holds three things for others: the log that its followers have yet to acknowledge, each gateway's feed, and each room's history.
Testers found that the first passed the budget, and that the other two were dropped when that freed nothing.

With a small budget the tables of 2,048 shards are alone over the logs' share. So memory was always short, and the oldest history allowed decayed to zero.
A move of 3 ms then gave code 3 (3 of 16 members), and so did a pause of 8 s (22 resets in three pauses).

## History for a move

| Try | Result |
|---|---|
| Keep 10 s, and longer once the mover's seat is detached | The source detaches only when the move is answered. A target that was paused for 18 s had a gap. |
| The source submits a `Hold` as it saves the member, which keeps history for a minute | That passes. But memory still took everything. |
| Also spare the last second, up to 16 KiB | Cured for quiet rooms. Bursts of 80 KB every 6 ms still reset 4 of 16. |
| **Also spare all of the last 200 ms, or the last second while held** | Chosen. What is spared is bounded by the gateway's own throughput. |

A gateway that returns from a long pause has positions that are older than any history. Our first guard kept a member from moving while its shard had a probe out.
On slow links a probe is always out, so nothing moved. Now only the first probe after a pause of 5 s counts.

## Feeds

A silent gateway's raw members lost their turns after 10 s, although a phone waits 30 s for a paused gateway. They now keep them for 30 s.
A feed of up to 64 KiB is not dropped for memory. A longer one is, since the copy must otherwise pass its budget or stop the room for everybody.

## What is owed has a budget of its own

Those cures left resets that a run on real processes still showed: four gateways of 6 MiB with 1,000 of Harbor's phones each, and one paused for 12 s. One budget decided two things.
Passing the logs' share is normal, since history fills whatever it is given. So it was no reason to drop what somebody is known to wait for.

| Members reset, and dials refused, in single runs | 6 MiB | 16 MiB | 6 MiB and 300 phones each |
|---|---|---|---|
| 0.2.1, whose gateway lost its term in that pause | 748, 92 | | |
| Before | 16, 2,218 | 28, 105 | 6, 3 |
| Long feeds and held history are weighed by themselves, against half of what all else leaves | 10, 2,117 | | |
| And no shard is charged for what it keeps when idle, and the last 5 s of history are owed | 12, 615 | 0, 49 | 8, 2 |
| **And those 5 s yield before what is owed** | 199, 705 | 0, 25 | 0, 0 |

The last row came after the change to 64 shards, on a busier machine. A dropped feed now resets the members of 32 times as many rooms, which is probably why its first cell is worse.

We had guessed that the first change would do. But the tables took 2 to 4 MB, so "what all else leaves" was little, and they passed for pressure too.
They are bounded by the shards and gateways, as a connection's state is by its place. One age for each budget also replaced the feeds' three steps of patience.

A tester then showed gaps in sessions' plain moves, and code 3 in a move of 0.7 s whose `Hold` came after the history had gone. So every room's last 5 s may take that half too.
Counted as owed, they made a paused gateway's feeds go first, since those were older. All 10 s would keep a loud gateway under pressure sooner. Counting each room with an absent player was not built: it needs a search of the seats, and those players are told of their gap.

A feed is now cut into runs of 64 KiB. One that doubled at its half of the budget took the whole.

**What is left is a limit.** In the first column the paused gateway misses about 4 MB. A copy whose owed bytes fill their half must drop them, pass its budget, or stop the room for a gateway that may be dead.

## Floors that added up

[A record](record-of-the-faster-cluster.md#finds) found gateways at twice a budget of 6 or 8 MiB. Both causes were a floor for each thing, with no bound on the things: 256 KiB for each room in which a member had moved
in the last minute, and 64 KiB for each feed, of which a dead gateway has one in every shard. Figures are the most that one gateway held of 4 MiB, in virtual time. Dials are refused from 3.1 MB.

| For 30 ended moves, where no moves hold 2.5 MB | Result |
|---|---|
| Before | 8.4 MB |
| Only delete the floor of a held room | Not built. Ended moves would still fill what is owed for a minute, and so take sessions' last 5 s and real movers' history. |
| The source ends its `Hold` when the move is answered | Not built. The target's join may not be in the log by then, and one fault can delay it for long. |
| Count `Hold`s and joins | Not built. A join can pass its own `Hold`, and would then end another member's. |
| **A `Hold` names its member, and that member's join ends it, in either order** | 2.4 MB |

A move that fails leaves its `Hold` until the member's next move or for a minute, and so does one that a recruit's snapshot caught halfway. The rule below bounds those.
A target that joins and then refuses the connection ends the `Hold` early, or with a late join the next one. That move then has only ordinary history, so a slow one can get code 3. It cannot get a silent gap.

| For a dead gateway, where the same traffic with none holds 2.2 MB | Result |
|---|---|
| Before | 4.9 MB, and rising |
| Do not count feeds toward refusing dials | Not built. The memory is held all the same. |
| Weigh every feed, and drop the longest first with no regard to age | Not built. A real mover in a loud room would go before old holds in quiet ones. |
| Weigh every feed. The floor is 256 KiB for feeds and held rooms alike, and falls to nothing as the age that memory allows falls from 2 s | 4.3 MB. The test passed, since it asked only for the least of 2 s. It now asks for the most. |
| And the logs' other bytes count among "all else", and a feed is dropped whole | 3.4 MB |
| **And the age halves at each tick, where it fell by a quarter** | 3.0 MB |

Dropping a feed whole at its deadline was wrong: a reader that had been sent the overdue items, and was only late to say so, would have had a gap. The rest now goes only if the reader has a gap anyway, or has no link.
Each of a gateway's 16 nodes may always owe 64 KiB, which is the only floor left that no budget moves, beside 16 KiB for a room with an unfinished move.

**The price.** A paused gateway's feed of under 64 KiB was safe on any budget, and now is not, once what all have missed passes half of the free budget. A copy cannot tell it from a dead gateway's.

**Empty logs.** About one seed in 2,000 ended with over 256 KiB in logs that had no room. Nothing leaked. A gateway had a copy of all 64 shards, and each kept a table for three rooms, 1,008 bytes, and for seven gateways, 1,680.
A shard with no room now fits both tables to their contents. Freeing the first alone took one such gateway from 264 KB to 202.

**The second reader's verdict, by reading: no schedule gives a silent gap, and the two tests of the budget are stricter.** It tried a `Hold` and a join in each order over three gateways, a record that is taken back, and a new leader with no reader yet.
One schedule broke the manual, which said that a short feed goes only if dropping the long ones is not enough. A loud shard fills what may be owed within a second of a pause. No feed goes before 2 s, and by then the floor has fallen to nothing,
so a quiet shard's few bytes on that node go in the same tick, and its raw members get code 3. The manual now says so. Holding the floor until a long feed has gone would cure it, and was not built.
The three seeds of the empty logs play differently since moves have changed, so they may no longer reach that case. Every seed still checks the bound.

## A flood

48 publishers in 16 rooms flood beside a paused copy, on a budget of 4 MiB. Each row is one simulated run. The fourth and fifth also count links.

| Try | The most held | Cost |
|---|---|---|
| Each publisher's own 64 KiB | 11.4 MB | |
| Each of the sixteen nodes may have 1/512 of the budget unconfirmed | Within the budget | One room could no longer take a backlog of 6 MB, and waiting publishers got uneven turns. |
| The gateway may have an eighth | 5.7 MB | |
| A room waits once the *other* rooms have a 32nd | 4.25 MB | One room alone is as before. |
| **And an emptied queue or link gives back a buffer of over 16 KiB** | Within the budget | Doing so for logs too made 1,532 allocations in 80,000 items, since a follower applies 16 KiB at a time. |

We first blamed history, but those rooms had no members and so none. Much of it was spare capacity in over a hundred tapes.

A node still weighs each shard only once a second, so a flood's history is charged up to a second late. Weighing after each 32 KiB was built and passed the log's tests.
With the charge made at once too, it reset a listener behind a backlog in one scene, before publishers waited for members elsewhere. It has not been tried since.

## Waits that are left

- **A stalled shard of a raw group holds up all its gateway's moves.** Rooms of players no longer do. A cure on paper: the record carries that shard's queue, and the target
  sends those bytes under the source's name ahead of its own. The log takes each offset once, so that needs no numbers. [The earlier note](moves-behind-a-barrier.md) missed that.
- **copies-1.** We guessed that snapshots filled the links. Holding them back while any link was late changed the worst wait from 9.9 s to 9.8.
- **A rolling restart** could not be timed: the machine's host took a fifth of the cores, and a calm p99 was 15 ms. With 1,500 phones on five gateways and three cores, the worst room waited 486 ms and the worst echo 338.
  The control's thread took a fifth of the busy time then. Each plan also gives all 2,048 shards a turn, and each report visits them all. Those are the leads.
- **An overload of all, and one kill,** was run once on real processes, with 12,500 phones on five gateways and two cores. Rooms waited up to 12 s, no member got code 3, and the checker found no loss.
