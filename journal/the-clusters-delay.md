# Where a room's message waits

## The problem

A clustered core held barely 4,000 phones at a p99 of 10 ms, with half of it idle. At 10,000 the median was 10 ms and p99 44 to 54, where an echo's median was under 2.

## Method

Four gateways of one worker played `harbor.toml`, each on its own core with a virtual device whose interrupt is deferred by 500 µs. A build with a trace (in the history, as "Try a trace of the loop") noted the time at each stage
of each round, and stamped what it gave to a link. All gateways had one clock. Runs here took 7 to 15 s with the quick profile, on two virtual machines: a *busy* one whose other cores compiled, and a *quiet* one, a tenth slower.
**Most are single runs**, so trust the medians and the hops, and not the tails.

The router first had one core, which 40,000 phones nearly fill. A second took 0.08 ms off a hop, and all later runs have it.

## The roofline

A publication crosses at most four links: to the leader, to two followers, back, and to the members' gateways. So it waits for **five workers and five devices in turn**, and an echo for one of each.

| For one publication, with 5 deliveries of any kind beside it | Least | Measured at 9,000 phones a core |
|---|---|---|
| Frames between gateways | 0.75 to the leader, 2 and 2 with the followers, and about 2 feeds | |
| Datagrams for them | 0.45, if each were full | 0.72 at first, and 1.0 now |
| CPU on links: QUIC and the kernel's send | | 6% of a core, or 7 µs |
| CPU in the shards | | 19%, or 24 µs, however many rounds there are |
| A hop | about 50 µs: a send, the router, a read and a shard's turn | 1,234 µs at first, and 401 now |

Delay was 25 times its roofline, and nearly all of it was waiting.

## One hop, in medians

| The wait, µs, at 9,000 phones a core on the busy machine | At first | Links sent at once | A shorter cycle | Polling |
|---|---|---|---|---|
| Behind the sender's phones, until the round's first flush | about 50 | 0 | 0 | 0 |
| In the router and the device, and for the reader's next round | about 1,000 | 880 | 635 | 324 |
| The reading, and the shards' turn | 180 | 158 | 117 | 77 |
| **The hop** | **1,234** | **1,038** | **752** | **401** |
| Its p99 | 3,060 | 2,728 | 1,839 | 1,388 |
| Between two turns of the links | 760 | 628 | 483 | 342 |
| A room's message, ms | 7.1 | 5.6 | 4.0 | 2.2 |
| Share of a core | 0.80 | 0.74 | 0.73 | 0.76 |

The second column also gained the router's second core. The second and third had turns of the links in mid-round too, and the last a cycle of 300 µs for 450.
Nothing lingered: no link's window or pacer held bytes back, except just after a stall. No periodic work showed either. Gaps of over 3 ms were under 1% of the time, and were made of all stages in their usual shares.

## What was kept

1. **The links' packets leave before the phones' turns.** They had shared the round's first flush.
2. **A cluster's cycle is 300 µs, for a lone worker's 800.** That constant reckoned with one wait. We expected to pay in CPU, but the shards cost the same in small batches, and only three sends are added to a round.
   Side by side on the quiet machine at 10,000, the median was 7.1 ms with 800 and 6.4 with 450. In another pair it was 4.9 with 450 and 4.3 with 250, for 2% more CPU.
3. **A read that finds its socket empty polls the device,** by `SO_BUSY_POLL` and `SO_PREFER_BUSY_POLL`. It never spins. The wait for the interrupt and the wait for the round become one, and the device's thread no longer preempts the worker.
   This halved the hop at no cost in CPU, and was the largest gain. With only the first option, which is all that a process without `CAP_NET_ADMIN` gets, a hop took 612 µs in one noisy run, beside 883 with neither.

A device that interrupts within 50 µs has less to give. An unconnected socket polls only the queue of its first packet, so with more queues than one the gain is partial.
Still, three gateways of two workers went from a median of 4.4 ms to 2.0 by all three changes. **No real NIC was tried, and no lone gateway.**

## What was not

| Tried | Result |
|---|---|
| Reading and serving the links again in mid-round, every 250 to 900 µs | At 900, side by side at 10,000: p99 12.8 ms for 17.3, and no change at 11,000. At 250 and 400 a full core fell further behind, though the host took more in those runs. It is a second way through the loop, and polling gained more. |
| No pauses at all | A median of 3.2 ms for 3.5 with a cycle of 450, for a sixth more CPU. The tick thread's mail wakes the worker a thousand times a second. |
| 1.2 ms of light flows' turns in each round | p99 18 ms for 22 at 11,000, and the same at 10,000: within the noise |
| Making no flow heavy until waits reach 20 ms | Better in one pair and worse in the other |

These were only reasoned:

- **Three hops.** Followers could tell each other what they have, and feed their own gateway. A gateway with no copy still needs the fourth, and it sets the p99. For it, the leader would have to apply before the commit, which [we had rejected](in-sync-copies.md).
- **Any worker sends on any link.** With several workers, a frame also waits for its link's owner. That wait is what fills packets, and among 100 gateways each worker would send 30 in a round.
- **Gathering members at their leader.** A balancer that hashes addresses sends a moved phone's packets to its old gateway, so each would be forwarded.

## What doubled the tail

Probably no commit did. Between the two benchmarks of [where the time goes](where-the-time-goes.md), the unchanged 0.2.1 became 7 to 13% dearer, and we 7%. That took a core at 10,000 phones from about 88% busy to 94%, where a queue grows steeply.
One build on one machine shows as much: at 11,000 its p99 was 12 ms at 92% busy, and 39 to 48 ms at 97%, when the host took more. The two commits were not run against each other.
So "delay is the limit, and not CPU" held at 4,000. Near the target both are.

## What a core holds

Release builds of 5c980406 (0.2.1) and 82dd8dce, as root, in runs of 30 s, with three scenes side by side on the quiet machine. 82dd8dce also has the cheaper logs. No run broke a promise.
For the first five of twelve batches the host took a tenth to a fifth of all cores, and the generator called every run invalid. Those are in brackets.

| Phones a core | | p50, ms | p99, ms | Busy | Held |
|---|---|---|---|---|---|
| Cluster of four, sockets | 8,000 | 2.0 to 2.2 | 7.3, 7.5, 4.0, 4.0 | 0.85 | Yes |
| | **8,500** | 2.5, 2.1 | 9.8, 5.4 | 0.88 | **Yes** |
| | 9,000 | 3.2 | (207), 15.4 | 0.91 | No |
| | 10,000 and 11,000 | | (181, 34) and (278, 183) | | No valid run |
| The same with 0.2.1 | 10,000 | 8.8, 7.5 | (181), 20.9, 14.4 | 0.84 | No |
| Cluster of four, `xdp-both` | 10,000 | 2.1 | 3.8 | 0.75 | One run |
| | 12,000 | 2.5, 2.7 | (98), 9.3, 12.9 | 0.84 | One of three |
| | 14,000 | | (357, 202) | | No valid run |
| Three gateways of two workers, sockets | 9,000 | 3.3, 2.8 | (30), 10.0, 5.8 | 0.89 | One of three |
| Alone, sockets | **14,000** | 1.2 | 2.7, 2.4 | 0.80 | **Yes** |
| | 16,000 | 2.0, 1.6 | 22.4, 10.9 | 0.93 | No |
| The same with 0.2.1 | 14,000 | 1.4, 1.2 | 10.2, 2.6 | 0.82 | One of two |
| | 16,000 | 1.6 | (49), 10.5 | 0.93 | No |

The aim was 13,000 where a lone core holds 21,700, and 23,000 by AF_XDP. Here a lone core holds 14,000 to 16,000, which makes that 8,400 to 9,600, and 14,800 to 17,000.
So sockets reach the low end, and **AF_XDP misses by a fifth or more**. Steps of 2,000 and a noisy host allow no finer word.

At 10,000, packets from and to phones were within 0.5% of 0.2.1's. Its handshakes took 1.5 to 1.8 ms and its downloads 7.0 to 9.4, where ours took 1.8 and 9.6 in the least disturbed run.

**The limit is now CPU.** A message costs 23 µs at 8,500, against 12.4 alone at 14,000, and a core that is over nine tenths busy loses its tail. AF_XDP saves on phones' packets, and nothing in the shards.
The next steps are the shards' sixth of a core, the control thread's 2%, and the links, whose sends grow with the number of rounds.

## Other traffic, and faults

Four gateways on the busy machine, in runs of 8 to 12 s with the quick profile. The new build has the cheaper logs too.

| Phones a core | ce945c89: p50 and p99, ms | New |
|---|---|---|
| `mix-heavy-tail`, 5,000, alternately | 4.5 and 24, 4.4 and 12, 4.7 and 14 | 1.9 and 10, 1.6 and 4.8, 1.7 and 5.1 |
| `mix-rooms`, 3,000 | 3.4 and 9.7 | 2.0 and 3.3 |
| `cellular`, with loss, 5,000 | 6.7 and 91 | 3.7 and 87 |

On the first, the new build took 4 to 14% more CPU. Four earlier runs of it had a p99 of 24 to 56 ms, and the generator called three of them invalid for its own lag. Both builds had single seconds of about 100 ms there, which are not traced.
With 6,000 of Harbor's phones a core, a kill held others' rooms for 470 ms at worst, and a pause of 5 s for 375. The checker found both records sound.
