# 0.2.0's speed beside 0.1.0

`a5ff071b` beside `20c7414`, both from `cargo build --release`, under the referee on the virtual wire, on an otherwise idle 32-vCPU EPYC guest. With AF_XDP the old one has
`--datapath xdp` and the new one `xdp-both`. The referee called every run valid, and every run kept its promises. The page that these figures replace is [kept](figures-of-0.1.0.md).

## Against the targets

| | target | measured | |
|---|---|---|---|
| `harbor.toml`, AF_XDP | 2.0 times the phones | 1.33 | **Missed** |
| On sockets | 1.4 | About 1.13 | **Missed** |
| `mix-rooms` | 1.6 | 1.5 to 1.7, from four disturbed runs each | Not settled |
| The other six mixes | 1.6 | Capacity was not searched for. A message's CPU suggests 1.24 to 1.35 | Almost surely missed |
| Median delay, memory, handshake and download times | None 5% worse | Level or better, by medians | Met |
| Packets a phone | Not 5% more | Both ways together: 18% more on `mix-rooms`, at most 4% elsewhere | **Missed** |
| Delay under loss, 12 workers beside 12 processes, a broadcast to 500,000 | | Not measured here | |

The handles' targets are [missed too](handles-speed.md).

## Phones held

Two workers, runs of 30 s, old and new at the same time, with their cores swapped at each step. The load moved 6% a step, or twice that after an easy run. A cell has
phones: µs a message, cores, and p50 / p99 / p99.9 in ms. Bold is over budget.

| `harbor.toml`, AF_XDP: 0.1.0 | 0.2.0 |
|---|---|
| **40,000**: 9.56, 1.77, 1.4 / 16.1 / 34 | 50,000: 7.52, 1.68, 1.1 / 6.1 / 12 |
| 37,700: 9.46, 1.66, 1.2 / 2.8 / 4 | 53,000: 7.36, 1.76, 1.2 / 6.3 / 9 |
| 40,000: 9.21, 1.70, 1.3 / 5.7 / 14 | **56,200**: 7.01, 1.81, 1.7 / 36.3 / 87 |
| **42,400**: 9.42, 1.81, 1.6 / 20.0 / 61 | 53,000: 7.31, 1.75, 1.2 / 6.2 / 9 |
| 40,000: 9.80, 1.81, 1.5 / 6.1 / 9 | **56,200**: 7.42, 1.92, 3.0 / 73.1 / 124 |
| **42,400**: 9.57, 1.84, 1.7 / 10.5 / 32 | **53,000**: 7.32, 1.75, 1.3 / 21.8 / 42 |

| `harbor.toml`, sockets: 0.1.0 | 0.2.0 |
|---|---|
| 30,000: 12.96, 1.71, 1.3 / 4.4 / 6 | 34,000: 11.50, 1.75, 1.3 / 4.8 / 6 |
| **31,800**: 12.96, 1.81, 1.7 / 59.4 / 134 | **36,000**: 11.15, 1.83, 1.9 / 71.6 / 155 |
| **30,000**: 14.75, 1.95, 2.2 / 20.5 / 78 | **34,000**: 12.89, 1.96, 4.0 / 46.9 / 192 |
| 28,300: 15.26, 1.92, 1.8 / 5.8 / 11 | **32,100**: 13.66, 1.94, 2.2 / 25.8 / 136 |

| `mix-rooms`, AF_XDP: 0.1.0 | 0.2.0 |
|---|---|
| **23,000**: 9.11, 1.57, 2.0 / 15.3 / 136 | **31,000**: 7.15, 1.49, 1.7 / 12.0 / 124 |
| **21,700**: 9.28, 1.47, 1.9 / 10.0 / 140 | 29,200: 7.20, 1.44, 1.6 / 5.2 / 9 |
| **20,500**: 9.46, 1.36, 1.7 / 7.6 / 111 | 32,900: 6.76, 1.50, 1.7 / 6.8 / 44 |
| 19,300: 9.41, 1.32, 1.7 / 6.8 / 37 | **34,800**: 6.36, 1.61, 1.9 / 11.6 / 115 |

The guest's CPUs waited for the host for 4 s in all during the first table, 36 s during the second and 57 s during the third. On sockets both releases slowed by a sixth as the runs went on.
On `mix-rooms` the highest loads held are 1.7 times apart, and by p99 alone about 1.55. We did not trace its p99.9 of over 100 ms, which both releases have. It may be the host's, or ours.
So few steps also leave each result near our starting guess.

## At equal load

One worker with AF_XDP, three runs of 8 s each, four at a time. All were within budget. The first row of each pair is 0.1.0. Single figures are medians. Memory comes in pages of 2 MiB, so it is coarse.

| | µs a message | user µs | bytes a phone | packets in, out | p50 | p99 | handshake, ms |
|---|---|---|---|---|---|---|---|
| `harbor`, 15,000 | 10.88, 10.47, 10.03 | 5.78 | 4194, 4194, 4334 | 0.52, 1.07 | 1.06 | 2.8, 2.1, 2.1 | 1.50 |
| | 8.82, 8.28, 8.10 | 4.81 | 4352, 3915, 4212 | 0.55, 1.07 | 0.91 | 2.0, 1.8, 1.8 | 1.31 |
| `mix-large`, 5,000 | 46.81, 43.30, 45.37 | 22.31 | 8389, 7969, 7969 | 3.45, 3.31 | 1.23 | 4.8, 2.8, 2.8 | 1.48 |
| | 37.11, 33.74, 34.02 | 18.37 | 6295, 6305, 6711 | 3.48, 3.31 | 1.01 | 2.6, 2.4, 2.4 | 1.18 |
| `mix-requests`, 7,000 | 22.55, 21.60, 21.80 | 11.61 | 4195, 4494, 4494 | 2.19, 1.22 | 1.11 | 2.1, 2.1, 2.1 | 1.44 |
| | 16.86, 15.83, 16.13 | 8.77 | 4503, 4503, 4513 | 2.19, 1.22 | 0.84 | 1.9, 1.7, 1.7 | 1.17 |
| `mix-streams`, 7,000 | 12.99, 12.79, 12.26 | 7.05 | 9888, 9888, 9588 | 0.98, 0.88 | 0.98 | 2.0, 2.1, 2.0 | 1.44 |
| | 9.87, 10.03, 9.93 | 5.74 | 8699, 8108, 9000 | 1.02, 0.87 | 0.83 | 1.7, 1.7, 1.7 | 1.26 |
| `mix-rooms`, 8,000 | 8.35, 8.61, 8.54 | 4.41 | 5227, 5243, 4981 | 0.34, 1.01 | 1.68 | 8.1, 7.9, 8.6 | 1.17 |
| | 7.11, 7.26, 7.22 | 3.48 | 4989, 4735, 4743 | 0.58, 1.01 | 1.33 | 5.1, 4.9, 5.4 | 1.08 |
| `mix-ticks`, 9,000 | 8.38, 8.76, 8.10 | 4.59 | 5126, 4945, 5126 | 0.28, 1.00 | 0.65 | 1.5, 1.5, 1.5 | 1.35 |
| | 6.86, 6.74, 6.75 | 3.72 | 4893, 5360, 5129 | 0.29, 1.00 | 0.56 | 1.4, 1.4, 1.4 | 1.17 |
| `mix-uplink`, 7,000 | 11.17, 11.40, 10.41 | 5.67 | 5692, 5692, 5692 | 1.12, 0.96 | 1.05 | 2.2, 2.1, 2.0 | 1.55 |
| | 8.63, 8.74, 8.38 | 4.57 | 5702, 5393, 5411 | 1.12, 0.96 | 0.92 | 1.8, 1.8, 1.8 | 1.34 |
| `mix-heavy-tail`, 8,000 | 12.65, 11.86, 12.28 | 6.59 | 4981, 5243, 5243 | 0.90, 1.11 | 1.10 | 2.1, 2.1, 2.1 | 1.43 |
| | 9.58, 9.80, 9.50 | 5.37 | 5006, 4987, 4731 | 0.97, 1.11 | 0.95 | 1.8, 1.8, 1.7 | 1.27 |
| `handshakes`, 1,200 | 354, 362, 353 | 240 | 5242, 5242, 5242 | 3.99, 2.01 | 0.86 | 1.6, 1.6, 1.6 | 0.81 |
| | 338, 341, 335 | 231 | 3549, 3549, 5297 | 3.99, 2.01 | 0.86 | 1.6, 1.6, 1.6 | 0.79 |
| `bulk`, 100, for each ping | 876, 892, 815 | 314 | 62914, 41943, 62914 | 22.2, 288.7 | 0.53 | 1.1, 1.1, 1.1 | |
| | 834, 832, 732 | 294 | 42598, 43253, 41943 | 22.0, 286.1 | 0.52 | 1.2, 1.1, 0.9 | |

A download's median went from 5.8 to 5.3 ms on `harbor`, and from 18.7 to 18.4 on `bulk`.

## Where the rest is

One run of `harbor.toml` at 22,000 phones on one worker, under `perf`: 8.37 µs a message, and 18,447 busy samples. They are sorted by symbols' names, so inlined code counts with its caller, and the parts are rough.
The floor is the prototype's roofline. It was worked out on a faster machine, where guided 0.1.0 took 7.1 µs, against 10.5 unguided here.

| part | share, % | µs | floor, µs |
|---|---|---|---|
| The kernel: 28.1 in the worker, 8.7 in NAPI, 3.1 in the idle task | 39.9 | 3.34 | 2.26 |
| The loop, groups and queues, with all prefetching | 18.1 | 1.51 | 0.23, with the next row |
| Connection, streams and wire | 15.6 | 1.31 | |
| Ciphers | 9.3 | 0.78 | 0.08 |
| TLS | 5.6 | 0.47 | 0.17 |
| Allocation and copies | 4.3 | 0.36 | 0.03 |
| Datapath | 2.9 | 0.24 | 0.03 |
| Other threads, the handler and the rest | 4.4 | 0.37 | 0.05 |
| **All** | | **8.37** | **2.85** |

The largest symbols are `handle_softirqs` (7.5%), `Partition::serve` (4.8), `transmit_streams` (3.3), the return from interrupts (2.9), `Partition::receive` (2.5) and `memmove` (2.4).

**Our wrong guess was that instructions were the time.** A room's delivery has 40% fewer, and `mix-rooms` takes 21% less user time. The flat record, which gave the prototype most of its gain, [was not built](way-of-a-packet.md).
So this is about what the prototype had from local changes alone.

## What to do next

1. **Touch fewer lines.** A packet loads some 45, against the prototype's 9, and [their order does not matter](cost-of-the-loop.md). Build the flat record, with its streams and packets in flight inside it.
2. **Tell cold code from cold data**, on a machine with counters. A guided build gains a tenth, and [a handshake straight after another](handshakes-together.md) takes a third of the time. Both point at code.
3. **Ask for fewer ACKs sooner.** That would undo the extra packets. First find why two load tests swing so far with any change of timing.
4. **Trace `mix-rooms`' p99.9** on a quiet host, and search for the other mixes' capacity.
5. **Use a real NIC.** Part of the kernel's two fifths is the veth pair's own.

## Measured again, with the flat record

This build had the cold part split off, [the changes outside the connection](outside-the-connection.md), and [clean paths](clean-paths.md) before their mark of 45%, with lazy FINs on. It lacked the new scheduler.
One worker, and up to ten runs at a time. **The guest waited 356 s for its host**, and the same work took a quarter longer in the first round than in the last. So only ratios mean much.

| `harbor.toml`, two runs of 30 s: those within budget | 0.1.0 | 0.2.0 | ratio |
|---|---|---|---|
| AF_XDP | 19,000: 1. 20,500: 1. 22,000: 0 | 26,500: 1. 28,500: 1. 30,500: 1. No more was tried | Perhaps 1.4 to 1.5. Both failed every load in the slow round |
| Sockets | 13,500: 2. 14,500: 2. 15,500: 1 | 16,000: 2. 17,200: 2. 18,500: 0 | 1.19 |

| three runs of 8 s; 0.1.0 first | µs a message | packets in | bytes a phone |
|---|---|---|---|
| `harbor`, 15,000 | 11.13, 10.72, 9.10; 8.40, 7.14, 6.95 | 0.51; 0.46 | 4,334; 4,483 |
| `mix-large`, 5,000 | 51.1, 48.2, 37.0; 37.9, 35.2, 28.4 | 3.47; 2.85 | 7,131; 8,862 |
| `mix-requests`, 7,000 | 23.7, 19.2, 19.1; 15.2, 16.6, 12.9 | 2.19; 1.35 | 4,495; 5,103 |
| `mix-streams`, 7,000 | 14.13, 11.54, 11.61; 9.70, 8.41, 7.93 | 1.02; 0.60 | 9,288; 9,017 |
| `mix-rooms`, 8,000 | 9.06, 9.18, 7.66; 7.18, 6.50, 5.41 | 0.35; 0.22 | 5,243; 6,047 |
| `mix-ticks`, 9,000 | 9.15, 7.78, 7.65; 7.27, 6.84, 5.71 | 0.28; 0.26 | 5,126; 5,549 |
| `mix-uplink`, 7,000 | 11.90, 10.35, 10.23; 9.16, 7.66, 7.51 | 1.12; 1.11 | 5,692; 6,011 |
| `mix-heavy-tail`, 8,000 | 13.60, 14.28, 11.79; 10.64, 9.72, 8.00 | 0.83; 0.67 | 4,981; 5,538 |

**Both targets are still missed.** The kernel alone takes 3.7 µs of 8.3 by AF_XDP, and over three fifths on sockets.
Memory was over 5% worse on six mixes. Held ACKs are a part of that, but `mix-uplink` holds no more of them. One page of 2 MiB is 5% at these sizes.
