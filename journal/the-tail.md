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
