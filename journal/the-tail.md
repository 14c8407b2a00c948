# The tail

## The problem

Gateways missed the delay budget with a tenth of their cores idle. One cause was known from a [prototype](prototypes.md):
mimalloc asks for huge pages, and the first touch of each stalls a worker for about 10 ms in a virtual machine.

## Faulting ahead

`moorline-heap` wraps the allocator. When a block first reaches the upper half of a huge page, a thread faults the
next one in. In the runs below it had the lowest priority, which [was a mistake](bugs/record-1-freeze-without-bound.md).

| option | verdict |
|---|---|
| No huge pages | Earlier runs put it at -4 to +14% of CPU. |
| Fault the whole budget in at the start | An idle gateway would hold a gigabyte. |
| The prototype: at a page's first use, by a thread that polls every 20 ms | Each of the allocator's frontiers holds a spare page at once, and an idle gateway wakes 50 times a second. |
| **At half of a page, by a thread that is woken** | Chosen. A gateway with no phones held 29 MiB with it and without. |

`harbor.toml` on the wire with AF_XDP, 45,000 phones on 2 workers, which keeps them 90% busy. Six pairs of 8 s, in both orders:

| | p99, ms | p99.9, ms | median p99.9 | within budget |
|---|---|---|---|---|
| Without | 5.3, 12.0, 23.8, 31.1, 5.8, 8.0 | 12.1, 24.3, 45.4, 83.2, 10.6, 17.6 | 21.0 | 3 of 6 |
| With | 4.8, 4.4, 3.0, 7.6, 4.6, 6.2 | 8.5, 8.0, 3.9, 12.4, 6.9, 11.8 | **8.2** | 6 of 6 |

It won every pair. In the two worst runs without it the host also took 0.06 and 0.04 cores, against 0.00 and 0.03.

## What remains

Traced with `kmem:mm_page_alloc` for order 9, and by looking for runs of samples on the workers' cores in which one
thread or one function had the core for over a millisecond. That machine was busy, so these are causes, without shares.

| cause | length | whose |
|---|---|---|
| A huge page that a worker still meets first: 1 of 16 in 20 s of steady load | 10 ms | Ours. Probably the first page of a new chunk, to which the allocator jumps. |
| The same during a ramp: about half | 10 ms | Ours. There is no idle time to fault in. |
| The tick thread, which shares the workers' cores | 2 to 3 ms, three times in 11 s | The gateway's. |
| `kdamond` and `kcompactd` | 5 to 9 ms, each four or five times a second | The machine's. |
| The host taking a vCPU | Not seen directly. It came with most of the failures of c359ef6 below its capacity. | The host's. |

No other function of a worker held its core that long.

## The scheduler's part

Real runs cannot tell the scheduler's part from the host's, so `cargo bench -p moorline-sim --bench tail` plays mixes in virtual time, at fixed prices.

**Large rooms fail first, with a quarter of the core idle.** A message to 400 members is 2 ms of work that arrives at once. Sweeps took turns, eight members each, so
all that overlapped ended as late as the last. Some lasted until a second message made them heavy. Now the oldest rising sweep is finished first, and it is rising for 1,024 turns.
Median, p99 and p99.9 in ms, without slow spells. The phones' own pauses round the medians to half a millisecond.

| phones, busy | in turns | oldest first |
|---|---|---|
| 20,000, 71% | 1.5, 10.3, 16.3 | 1.5, 8.2, 10.7 |
| 22,000, 78% | 1.5, 13.3, 19.7 | 2.0, 10.2, 12.8 |
| 24,000, 85% | 2.0, 18.4, 27.1 | 2.5, 13.3, 17.9 |

That is **a tenth more phones within the budget**, for a higher median near the limit. What remains is the queue that such bursts make in any order. Only a cheaper delivery shortens it.

**Other mixes have no such tail.** At steady prices a mix like `harbor.toml` had a p99 of 2.0 ms at 90% busy, and one like `mix-large` 6.1 ms at 95%. In a real gateway at 87%,
no round took 3 ms in 6 s, yet light flows' wait was 0 at the median and 8 ms at p99. The core is simply full in spells, while its other hardware thread is busy. So the benchmark now
raises its prices by 30% for a fifth of the time. Against that we tried four ways to let something else wait. None was kept. Messages' p99 in ms:

| | harbor, 87% | large, 86% | rooms, 75% | price |
|---|---|---|---|---|
| As it is | 9.2 | 81 | 12.8 | |
| Rising flows go first once they are 2 ms older than light ones | 8.7 | 104 | 12.2 | Light flows wait for their neighbours |
| Heavy flows get no share until they have waited 40 ms | 8.7 | | | |
| Handshakes get none until 50 ms | 5.6 | | | Their p99 goes from 23 to 66 ms |
| All three | 5.6 | 77 | 12.2 | |

The fourth gave handshakes no spare time while a sweep was 2 ms behind: 13.3 to 12.2 ms on rooms, and 3 to 10 ms for handshakes. On harbor, 6% more phones nearly triple the p99, so the best of these is worth 3%.
Our wrong guess was that strict priority put the whole backlog on rising flows, and that this was most of the tail.

**An overload still feeds itself.** With four requests a second from each phone, one spell of 0.4 s became 2 s of waits up to 1.9 s. Once answers were 30 ms late, the phones' packets rose by half and more, and reading goes first. The
benchmark charges a datagram that is set aside in full, so it overstates this. We did not cure it.
