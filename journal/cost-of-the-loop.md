# What the loop costs

## The problem

Scheduling and prefetching were 27% of the transport's own time. By source line, on `harbor.toml` with AF_XDP, as shares of all CPU: the table, scheduler and wheel
3.7%, prefetches 2.7%, groups 2.5%, the directory and its queues 2.5%, the tick thread 1.4% and restart hints 0.8%.

Instructions are callgrind's, in the core's `packets` benchmark. Times are from a busy shared machine, in the `quick` profile. *Switched* means
that one gateway changed its method many times a second and timed each, which cancels that machine's noise to about 1%.

## Staging in batches lost

The prototype loaded 32 records of nine lines together. We did the same in three passes ("Try loading connections sixteen at a time", reverted). It took 200 fewer instructions
a packet, and more time. Nanoseconds for an echo's received packet among 20,000 phones, in three runs each:

| | |
|---|---|
| A few places ahead, as before | 948, 1,105, 1,388 |
| Runs of 8 | 1,087, 1,325, 1,557 |
| Runs of 16 | 1,185, 1,334, 1,483 |
| Runs of 32 | 1,067, 1,454, 1,467 |
| Runs of 64, pages first | 1,486, 1,604, 1,632 |

Our reading: a use of a connection loads some 45 lines, more than the processor can have in flight. So a batch waits for memory with nothing to do, where a short lead waits beside work.

Then we switched among orders in a real gateway, on `harbor.toml`. Against a plain lead of 4, 2 and 1 places, in percent:

| | received | sent |
|---|---|---|
| One line of each connection first | +0.2 | -0.6 |
| One line of every page first, as 0.1.0 did | +0.4 | +0.8 |
| Whole connections first, and a line of each part | -0.1 | -0.4 |
| A lead of 10, 5 and 2 | +0.9 | +1.9 |
| No prefetching, in an earlier series | about +60 | about +75 |

**The order does not matter, so the plainest stayed.** What is left is the number of lines: 20 for the connection and 9 for a key schedule.

## What changed

| commit | alone |
|---|---|
| "Load connections a few places ahead, with no pass for their pages" | A turn's prefetching fell from 424 instructions to 258, with the next row. No change in time. |
| "Keep a slot's state beside its position" | A packet or a delivery no longer loads its queue's two lines. Not timed alone. |
| "Chain the wheel's buckets from cache lines that are used again at once" | Timers allocate nothing, and an empty wheel takes 20 KB for 98. The wheel's own lines stayed at 0.6% of CPU. |
| "Make the guard and a flow's charge cheaper" | A delivery's charges fell from 183 instructions to 89. |
| "Spare a plain member the questions that only rare ones need" | About 100 instructions a delivery. |
| "Write restart hints every 50 ms" | Their thread's time in the kernel fell from 0.63% of the core to 0.22%. A crash loses up to 50 ms of hints. **Reverted:** [an audit](words-and-hooks.md) then saw two silent phones wait 8.9 s for their reset. That this was the cause is not proved, but 0.4% is not worth the doubt. |
| "Overlap the cache misses of a publisher, the tick thread and the slow sweeps" | Those lines had 0.4%, 0.7% and 0.8%. Not timed alone. |
| "Keep what handshakes write off the lines that all workers read" | Found by reading. Not measured. |

With [fan-out](fan-out.md), the partition's, groups' and directory's part of a delivery fell from 3,237 instructions to 2,020: the turn and its guard 470, the
subscription 400, prefetching 260, fetching and queueing the member 200, ACKs' share 180, and charges 90. We had aimed for 900.

**Instructions are not the time.** When the whole transport's count had fallen by 30%, a real gateway's user time had fallen by 8% (one pair of runs). A sent packet takes
about 1.6 µs there for 5,500 instructions. The rest is probably cold data and cold code, as [handshakes](handshakes-together.md) show most plainly.

## On a quiet machine

Release builds with one worker on the wire and AF_XDP, three runs of 10 s each. *After* has fan-out, the order of sweeps, and the table's rows for prefetching,
the slot's state, the wheel, the guard and the hints. They were timed only together.

| | µs a message | user µs | median ms | p99 ms |
|---|---|---|---|---|
| `harbor.toml` at 20,000, before | 9.27, 9.40, 9.62 | 5.06 | 1.16 | 2.4, 40, 2.4 |
| After | 8.90, 9.14, 9.08 | 4.78 | 1.10 | 2.2, 14.4, 2.3 |
| `mix-rooms` at 8,000, before | 8.17, 8.13, 8.12 | 3.96 | 1.49 | 7.2, 7.0, 6.6 |
| After | 8.16, 8.00, 7.93 | 3.66 | 1.49 | 6.0, 5.5, 5.3 |

**Phones sent more packets** on `mix-rooms`: 0.43 a message, against 0.37 before and 0.34 with 0.1.0. A cheaper worker is probably more often under the 65% at which it asks for thinner ACKs.
We lowered that mark to 52.5% ("Save packets from the same number of phones as 0.1.0 did"), and reverted it. Two load tests then failed, one with a stall of 4.7 s, and our runs were too noisy to show a gain.

That test, `streams_keep_moving_while_a_quota_leaves_a_quarter_of_the_cpu_that_they_need`, is narrow with the old mark too. When its start is shifted by 0 to 31 µs, 6 of 32 runs
stall for 3.2 to 3.9 s, with rounds of 0.9 s as with 1 s. We did not trace that.

## What we left

- **Ticks on the workers.** Harbor's protocol wants them from a thread that is no worker. That thread is 2% of `harbor.toml`'s CPU and 6% of `mix-ticks`'s.
- **A 4 ms grid for ticks.** All of that thread's time in the kernel is under 0.7% of a core, and four times the burst would raise ticks' median delay.
- **Metrics and clock reads.** A counter is a plain store, and the clock has 0.2%.
- **Empty turns** are 1.7% of `harbor.toml`'s turns.
