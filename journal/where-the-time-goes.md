# Where the time goes at full size

## The question

One machine of 32 cores has run four busy gateways, or forty with 400 phones each. Between four, a publication took 0.7 datagrams, and
among the forty quiet ones 7. Which is it at Harbor's size, 40 gateways of 50,000 phones, and do the workers then compute or wait?
That takes about 300 cores, so only more machines can say. Three machines come first, to see that the network between them can carry a gateway's links.

## Method

- **Machines.** 40 virtual ones with 8 vCPUs of an AMD EPYC (Zen 4), shared with other tenants. User-space tunnels on the same cores joined them, with an MTU of 1,500 and
  a round trip of 2 ms at best. That is slower than a real network.
- **Load.** [`testbed/machines/share.py`](../testbed/machines/share.py) ran a gateway of 4 workers on plain sockets, and beside it 3 threads of phones, with `harbor.toml` for 30 s.
  [`table.py`](../testbed/machines/table.py) sums the records up. Phones dialled their own machine's gateway over loopback, since a tunnel cannot carry them.
  So a room's log is anywhere in the cluster, but its members are on one gateway: **the fan-out to other gateways is missing**, and a real cluster sends more.
- **Builds.** Release builds of 0.2.1 for the judges' cluster, and of 4d16da18 for the lone gateways and the new cluster on Raft and shards, whose speed nobody had yet worked on.
- **One run of each,** in the order new, old, lone, and then new and old with 20,000 phones. The generator called most machines' runs invalid for its own lag. So these show where time goes, and are no capacity figures.
- This is Harbor's full size. The target of 100 gateways with 500,000 phones each needs 12 cores a gateway and more for the phones, and these machines had 8.

## The table

2,000,000 phones, and 220,000 messages a second delivered by each gateway. A cell has three machines: the median, the one at 90%, and the last.

| | No cluster | Judges and keepers (0.2.1) | Raft and shards |
|---|---|---|---|
| Machines that finished in the time allowed | 38 | 37 | 38 |
| The cluster has formed, s | | 2.1, 2.2, 2.4 | 2.2, 2.3, 2.3 |
| All phones are in, s | 8.9, 14.6, 29.2 | 14.6, 30.0, 46.0 | 19.9, 42.1, 64.1 |
| All that was owed has come, s after the end | 0.4, 0.5, 0.7 | 0.8, 1.1, 6.6 | 1.4, 2.4, 7.1 |
| An echo's p50, ms | 1.5, 41, 163 | 9.6, 84, 180 | 34, 139, 251 |
| An echo's p99, ms | 25, 344, 995 | 132, 840, 6,279 | 363, 1,349, 4,563 |
| A room message's p50, ms | 1.7, 60, 185 | 89, 251, 453 | 206, 482, 857 |
| A room message's p99, ms | 26, 283, 884 | 739, 1,570, 9,273 | 1,853, 2,943, 6,414 |
| Workers compute, % | 23, 27, 37 | 38, 42, 45 | 40, 44, 50 |
| Workers send and receive in the kernel, % | 29, 33, 36 | 26, 29, 31 | 24, 27, 28 |
| Workers wait for a core, % | 0, 2, 2 | 21, 24, 28 | 23, 27, 33 |
| Workers sleep, or their host has the core, % | 47, 53, 58 | 15, 24, 38 | 12, 24, 29 |
| The machine waits for its disk, % | 0 | 0 | 0, 0.2, 0.2 |
| The machine's host takes, % | 4, 29, 47 | 4, 25, 39 | 8, 31, 40 |
| Gateway CPU for a delivered message, µs | 9.9, 11.2, 13.8 | 12.1, 12.8, 14.1 | 12.3, 13.5, 14.0 |
| Datagrams to phones, 1,000/s | 228, 230, 230 | 162, 181, 184 | 115, 142, 163 |
| Datagrams from siblings, 1,000/s | | 21, 22, 23 | 33, 43, 54 |
| Bytes that a gateway sends on links, MB/s, mean | | 21 | 41 |
| Wrong, stalled or hung | 0 | 0 | 0 |
| Members that were reset | 0 | 0 | **63** |

The machines that did not finish are not in the other rows, so the true last is later. The clusters' CPU for a message is flattered: a late worker packs more messages into a datagram.

With 20,000 phones on each gateway, where the machines had time to spare:

| | Judges and keepers | Raft and shards |
|---|---|---|
| Machines that finished | 37 | 39 |
| An echo's p50 and p99 on the median machine, ms | 1.7, 14 | 1.8, 18 |
| A room message's, ms | 28, 315 | 33, 214 |
| Workers compute, are in the kernel, wait for a core, sleep, % | 22, 17, 16, 45 | 26, 18, 19, 41 |
| Gateway CPU for a delivered message, µs | 18.4 | 20.7 |
| Datagrams from siblings, 1,000/s | 15 | 24 |
| Bytes on links, MB/s | 10 | 11 |
| Members that were reset | 0 | 0 |

## The limit

| | Least possible | Lone | New cluster |
|---|---|---|---|
| CPU for a delivered message, µs | 2.85 by AF_XDP, and about 5.4 on sockets | 9.9 | 12.3 |
| 50,000 phones dial, s | 0.9 | 8.9 | 19.9 |
| A room's message, ms | 0.1 alone, and 4 across two round trips of 2 ms | 1.7 | 206, or 33 with 20,000 phones |

2.85 µs is the roofline of a profile on a newer processor: 2.26 in the kernel and 0.59 in our code. On sockets a send takes 4.3 µs and a receive 0.8, and a message took 1.04 of the
one and 0.46 of the other, which with our 0.59 is 5.4. A handshake's cryptography takes about 75 µs, here on four workers. The phones' half of it ran on the same machine, 128 dials at a time, so
that row is not the gateway's alone.

## What it says

- **The answer.** A gateway ordered about 36,000 to 44,000 publications a second, so one took 0.6 datagrams between gateways on the old layer and 0.75 on the new. With 20,000 phones that was 0.8 and 1.3.
  The 7 of quiet gateways do not carry over to busy ones.
- **The last machines were last because their hosts took their cores.** Across lone gateways, an echo's p99 follows the stolen share with a correlation of 0.79. The 15 that lost under 2% had a median p99 of 3.7 ms.
- **In a cluster, one slow machine is everybody's tail.** The machines that lost under 2% had echoes of 1.0 to 1.2 ms and a p99 of 3 ms with 20,000 phones, yet their rooms' p99 was 210 to 300 ms (four machines on the old layer, one on the new).
  Every room waits for each of its copies, and every gateway uses every other. Benching at 250 ms does nothing for a gateway that is 100 ms late. This is the hard case for a p99 of 10 ms, and it is about coordination, not CPU.
- **A cluster's workers compute two thirds to three quarters more than a lone one's,** which is 2.8 to 3.2 µs of user time for each delivered message. They also wait for a core a fifth of the time, which lone ones do not. We take that for the tunnel's threads, but did not trace it.
- **The new layer feeds an overload.** 2.5 times the phones took 3.7 times the bytes on links, where the old layer took twice, and shards were short of copies meanwhile. We guess that benched copies were being replaced. It is not traced.
- **It also reset 63 members on 8 gateways with no fault,** whose rooms had waited 4 to 14 s, and logged nothing. An overload should reset nobody.

The last two were then reproduced in simulation, and mended in [the planner](placing-the-copies.md) and [the shards' driver](driving-the-shards.md). They have not been run again on machines.

## Beside 0.2.1 on one machine

Release builds of 5c980406 and df18cdbc ran alternately, three times each, on a noisy virtual machine with 32 cores of an AMD EPYC. The outside referee played `harbor.toml` for 20 s.
The first three scenes ran side by side on ten cores each, with a namespace and a virtual device for each gateway. The clusters had four gateways of one worker, and raw groups. No run broke a promise.

| Scene | | 0.2.1 | df18cdbc |
|---|---|---|---|
| Lone, 15,000 phones | p99, ms | 6.0, 22.9, 6.8 | 6.8, 6.5, 3.2 |
| | µs a message | 12.2, 12.2, 12.1 | 12.1, 12.5, 12.2 |
| Cluster, 4,000 a core | p50, ms | 5.1, 5.8, 5.6 | 4.0, 4.1, 3.9 |
| | p99, ms | 9.2, 15.5, 12.5 | 9.8, 13.1, 7.5 |
| | µs a message | 24.5, 24.0, 24.6 | 27.4, 27.2, 26.8 |
| | MiB in all | 320, 322, 320 | 446, 442, 446 |
| Cluster, 10,000 a core | p50, ms | 7.9, 8.3, 7.8 | 7.0, 7.3, 6.9 |
| | p99, ms | 16.1, 21.8, 17.3 | 20.1, 24.9, 23.2 |
| | µs a message | 17.1, 17.2, 17.1 | 19.0, 19.3, 18.9 |
| | MiB in all | 544, 543, 539 | 738, 748, 740 |
| 50,000 phones on 4 workers, through a take-over from 0.2.1 and back, with rotation, key updates and moves forced | p99, ms | 36, 56, 31 | 37, 23, 38 |
| | The worst, ms | 139, 225, 133 | 132, 100, 150 |

So the new cluster holds no more phones than the old one yet. Its third copy costs 11% more CPU and nearly two fifths more memory, and its tail is longer under load.

## As the only cluster

The same first three scenes, on 5c980406 and b47dac23, which has the bounded queue, the memory changes and back-pressure between gateways. No run broke a promise. The host made the new build wait longer in its first two runs, and not in the third.

| Scene | | 0.2.1 | b47dac23 |
|---|---|---|---|
| Lone, 15,000 phones | p99, ms | 14.2, 5.3, 13.0 | 7.7, 9.6, 4.7 |
| | µs a message | 13.3, 13.1, 12.8 | 13.2, 13.2, 13.2 |
| Cluster, 4,000 a core | p50, ms | 5.5, 5.3, 5.3 | 4.6, 4.5, 4.3 |
| | p99, ms | 10.5, 10.5, 10.8 | 11.5, 10.9, 8.3 |
| | µs a message | 27.2, 25.9, 25.7 | 29.8, 29.7, 29.4 |
| | MiB in all | 317, 315, 322 | 447, 453, 455 |
| Cluster, 10,000 a core | p50, ms | 9.7, 8.8, 8.7 | 12.1, 9.7, 10.8 |
| | p99, ms | 26.6, 17.6, 17.7 | **48.0, 43.5, 53.9** |
| | µs a message | 19.3, 18.6, 18.5 | 20.6, 20.3, 20.3 |
| | MiB in all | 533, 537, 533 | 753, 756, 758 |

The tail at 10,000 was 1.3 times 0.2.1's at df18cdbc, and is now 2.7 times. [Probably no change did that](the-clusters-delay.md#what-doubled-the-tail). At 4,000 a publication takes 1.05 sends between gateways, for 0.55.

## A take-over under 50,000 phones

Release builds took turns on a machine that ran nothing else. The outside referee played `harbor.toml` for 45 s against 4 workers on loopback, with reset keys rotated every 5 s, a key update every 200 packets and 500 moves a second.
0.2.1 was replaced by the build named, and that by 0.2.1 again. Every run was valid and kept every promise, and none kept the delay budget. The host disturbed the first run of 0.2.1.

| | p99, ms | The slowest, ms | The two freezes, ms |
|---|---|---|---|
| 0.2.1 | 47, 22, 25 | 336, 188, 163 | 92, 201; 113, 83; 88, 95 |
| dc3c9d8c | 31, 27, 27 | 208, 217, 202 | 114, 83; 135, 86; 78, 109 |

Against the two undisturbed runs, the new build's p99 and slowest message were higher in all three.
