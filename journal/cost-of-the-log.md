# What a publication costs in the log

## The problem

A clustered core should hold two thirds of a lone one's phones: 13,000 for 20,000. At about one publication a second for each phone, that leaves the cluster 27 µs for a publication, QUIC included.

## Method

`cargo bench -p moorline-log --profile quick -- GATEWAYS SHARDS RATE` runs every gateway's 16 nodes on one thread, with the real ledger, mimalloc and no sockets. Rooms have 2 to 6 members on random gateways, messages have 32 bytes,
and a round is 1 ms. A figure is the time in all gateways together, for one publication.

These runs shared a 32-core EPYC virtual machine with a load average of 45 to 115, so the shared cache was cold and figures are high. Compare them only with each other. The prototype's 1.5 to 4.1 µs
were taken on a quieter machine, with no ledger and with only the leader applying entries at once.

## Where it goes

Nearly all of it is cache misses. The work for a publication is the same with 16 shards as with 2,048, but with 2,048 each shard is cold each time, on the sender, the leader, two followers and each reader.

| Three gateways, 25,000 a second each | 16 shards, µs | 2,048 shards, µs |
|---|---|---|
| First version, system allocator | 5.4 to 5.9 | 18.5 to 24.8 |
| mimalloc, as the gateway has, with its huge pages | 5.0 to 5.7 | 13.4 to 16.8 |
| The three changes below | 3.9 to 4.5 | 8.2 to 10.1 |

The last two rows were run alternately, three times each, with 2,048 shards. The three changes were made and measured together, so their own shares are not known.

- A follower only appends and acknowledges. It applies 16 KiB at a time, or once a second.
- Cursors, commits and sweeps go round once a second, spread evenly over the flushes. Before, a tick visited every shard ten times a second, which was about as many visits as there were publications.
- A leader visits only the readers that it owes something. Before, each turn looked at all of them.

| Gateways | Publications a second, each | Shards | µs | Bytes on links | MB held, each |
|---|---|---|---|---|---|
| 1 | 25,000 | 16 | 1.2 to 1.4 | 0 | 20 |
| 1 | 25,000 | 2,048 | 2.5 to 2.8 | 0 | 22 |
| 3 | 25,000 | 16 | 3.9 to 4.5 | 188 | 61 |
| 3 | 25,000 | 64 | 4.6 to 5.0 | 209 | 65 |
| 3 | 25,000 | 256 | 6.6 to 7.1 | 223 | 70 |
| 3 | 25,000 | 2,048 | 8.5 to 10.1 | 230 | 74 |
| 8 | 25,000 | 64 | 6.7 to 8.4 | 273 | 64 |
| 8 | 25,000 | 2,048 | 13 to 15 | 306 | 79 |
| 100 | 2,000 | 16 | 15 to 16 | 328 | 6 |
| 100 | 2,000 | 2,048 | 39 to 42 | 382 | 8 |

The rows of 100 are no model of a full cluster. There, one thread plays 1,600 nodes at a 250th of the real rate, so every link and feed is cold and no frame has two messages.
Memory is nearly all history, which was still growing: the runs last 18 s.

## What was left

**The number of shards is the largest lever.** 2,048 suit 100 gateways of 12 workers, and cost a cluster of three or eight about twice what 64 do. With 64, a cluster of 100 would put 780,000 messages a second on one
thread. The count is fixed at the founding. Either the founder chooses it, or a shard learns to split in two by an entry of its log. The first is now built, as below.

## In a real gateway

Four gateways of one worker served `harbor.toml` with 10,000 phones each, on sockets, in `quick` builds. The machine had no performance counters, so `perf` sampled one gateway's CPU by the clock.
Other work shared the last cache, and moved every figure by up to a tenth. So the useful measure is the log's and its driver's samples over those of connections' code in the same run.

| Percent of a core | Lone | Cluster, 2,048 shards | Cluster, 64 shards |
|---|---|---|---|
| Kernel | 26 | 35 to 37 | 35 to 39 |
| Connections and partitions | 7.5 | 14 | 13 to 16 |
| `moorline-log` | | 9.2 to 10.3 | 5.2 to 6.8 |
| Its driver, `shards/` | | 5.2 to 5.8 | 4.0 to 4.7 |
| Copies, allocation and the standard library | 3.3 | 9.0 to 9.5 | 7.9 to 10.3 |
| Ciphers, groups, links and control | 3.1 | 7.6 to 7.9 | 7.0 to 8.2 |

The lone gateway had no busy neighbours, which flatters it. The control's thread takes 2.7% of the leader's core, in about 100 cold wake-ups a second.

**The roofline.** A gateway orders 9,000 publications a second there. Each is about 8 frames, 630 bytes on links and 3 applications, which take 3.3 µs in the benchmark above: 3% of a core.
Its 0.45 sends between gateways and their reception take about 9% in the kernel. Those two alone are 1.25 times a lone gateway's 47%, before any link's QUIC. So 1.2 times is out of reach on sockets, unless fewer
packets cross, and waiting longer for fuller packets is what the delay's budget forbids. The log and its driver take three times their 3%, and the profile is flat: a round of 1 ms brings each of the 16 nodes
one or two frames, so there is no batch in which misses could overlap, and phones' packets empty the second cache every few rounds.

| Change | Its own gain | |
|---|---|---|
| 256 shards for 2,048 | The measure falls from 1.06 to 0.95, in one run | Committed, and then replaced. |
| **64 shards** | To 0.73, in two runs. 75 MiB less in all. In the benchmark 5.5 to 6.4 µs, then 4.4 to 5.0 with 256, 3.3 to 4.2 with 64, and 2.8 to 3.7 with 16 | The default. |
| Rooms by hash, no `io::Write`, and a prefetch of the seat, the room and the ledger | 0.72, 0.74, 0.73 and 0.68, for 0.73. Not measured apart, and within the noise | Kept, mostly for rooms of players. |
| **A cursor is told after 1 KiB, and not 16** | In the benchmark 2.9 to 4.3 µs, mean 3.4, for 3.3 to 4.2, mean 3.7. 29 MB held for 34. After 4 KiB, mean 3.6 | Followers then skip most of a feed. Not measured in a gateway. |
| A prefetch of a ledger's seats and of its history's end | None: the prefetch waited for the misses that the apply had had | Committed and reverted. |

Before and after the first three, alternately: 18.0, 17.2 and 17.9 µs a delivered message, and then 16.0, 17.5 and 16.9. In the second pair the referee lagged. Memory was 723 to 733 MiB, and then 649 to 662.

**Who chooses the count.** A fixed 64 leaves 36 of 100 gateways with nothing to lead, and repairs a dead one's copies from only a few sources. A fixed 256 costs a small cluster about 4% more CPU.
A flag on every gateway would be one more thing that must agree. So `cluster init --shards` sets it, and a gateway learns it from its first plan. Until then it has 2,048 empty shards, since a sibling's rows may come before
the plan does. A room's shard is now its hash modulo the count, so its node does not depend on the count, and only the queues that have waited are dealt again. A lone gateway has one shard for each node.
The price: a long message holds up one room in 64, and a cluster that outgrows its count can only be founded anew.

**Memory.** A clustered gateway has 70 MiB more than a lone one. By arithmetic half of that is three copies of raw groups' last 10 s, which only a move reads. Keeping them only while some feed is behind would save most of it,
but a late `Hold` would then cost a member code 3. It is not built.

**Not tried.** One acknowledgement for each pair of nodes: with four shards a node it would seldom cover two. Leaving a message's bytes out of the feed of a gateway that has a copy: a quarter of the links' bytes among
four gateways, and nothing among forty. Fewer nodes than 16 on a gateway with few workers, which would make batches: the count is part of the links' protocol. That is the next step.
