# What being behind costs a worker

## The problem

[Skimming](skimming.md) left a worker delivering up to 28% less than 0.1.0 from twice its capacity, and several waits far over P5's 3 s. Near capacity, p99 jumped from 3 ms to over 1 s.
**Two of those waits are fixed. No case on real sockets meets 3 s in every run.** The variants are in the commits "Try ways to keep a worker that is behind from paying more for each message"
and "Try ways to keep an echo moving beside a hall, and a backlog within a small budget".

## Where the time goes

Timers around each stage, in milliseconds of a second. Each row is one typical second of a run on a shared machine. A quota is played with SIGSTOP.

| | Reading | Opening | Handlers | Queue, sealing, sending | Datagrams opened | Skimmed | Turns |
|---|---|---|---|---|---|---|---|
| 4,000 quinn phones, 110,000 messages a second | 160 | 70 | 11 | 51 | 31,000 | 29,000 | 2,100 |
| The same, never skimming | 137 | 71 | 28 | 47 | 64,000 | 0 | 3,400 |
| `quota`, in a quiet spell | 35 | 32 | 13 | 72 | 25,000 | 3,000 | 9,200 |
| `quota`, on a busy machine | 81 | 14 | 4 | 27 | 6,000 | 8,800 | 900 |

**We had guessed that copying was the cost.** Copies and their allocations are under a tenth of the profile, and the kernel is half. Reading and opening each take 1 to 2 µs a datagram, and reading goes first.
Skimming saved next to nothing, since gaps make the rest dearer to open, and quinn's phones sent hardly fewer packets for it.

Under the quota a round is the turns' cost over what reading and opening leave. In the quiet spell that is 10,000 times 9 µs over some 85 ms a second, or 1.1 s, and the longest wait was 3.1 s.
On a core that is 1.7 times slower it is 153 ms over 33, or over 4 s. That explains why the case gives anything from 3 to 21 s. **It is not physics:** the workload has 17,000 messages a second, and 30,000 datagrams come.

## What changed

| Change | Why | Alone |
|---|---|---|
| A turn skims only behind a backlog that its handler left, or once light flows wait 0.9 s | A short turn stores all that it opens, so each looked like a backlog | Drops at 60,000 a second fell from 400,000 to 4,000 |
| A turn may send 500 bytes for each datagram that it opens | It was cut to 2,200 bytes, which are its cheapest part | Not measured alone |
| A turn is shared among all streams four times a second at most | From a wait of 2 ms, every turn gave a few bytes to each waiting request: up to 435,000 calls a second for 60,000 requests | The simulator's longest request took 8.6 s for 10.1, with the row above |
| The records of waiting datagrams are prefetched | | Nothing with one datagram a queue. Longer ones were not measured |
| [Finished backlogs](bugs/finished-backlog-in-large-pieces.md), [half of the budget](bugs/backlog-past-half-the-budget.md) and [room without an offer](bugs/room-without-an-offer.md) | | See each |

One rule went, that a connection which holds its share is offered everything. More came, with one new constant, so the design is no smaller.

## What failed

- **Skimming only after the last turn's backlog.** A gap hides it for a turn, and slow talkers were 6 to 11 s behind two seconds after their surge. Two turns are remembered.
- **Skimming only behind a backlog, whatever light flows wait. That was landed,** after 72 crowds had passed. Of 60 crowds under a quota, 4 then starved a stream for 3.1 s, and none does now.
- **Not cutting a short turn's bytes at all:** 6.1 to 6.3 s in the simulator's halls.
- **No share for a class with short rounds while the socket is behind.** It was landed and reverted. With it the socket dropped more, not less, and a mass move waited longer.
- **Half of the worker for a class from 0.5 s, not 1:** quiet phones beside hogs waited 0.7 s for 0.1. **Storing everything in a long round, to offer it once,** then took their p90 from 3 ms to 24 to 149.

## Where each aim and each known issue stands

Real figures are three alternating runs of `quick` builds on an idle 32-vCPU EPYC guest. Five to seven cases ran side by side, on 13 cores, so each core was slower than a lone one.
"Before" is "Give the README the latest figures". **"After" is not the final code:** it still had the reverted share, and did not skim for light flows' wait. So the quota's better p99 has probably gone again,
and so may the worse figures of the mass move and of the loud rooms. The surges are 4,000 quinn phones for 12 s, against a fifth of a core.

| | Before | After | Verdict, and the cause of a miss |
|---|---|---|---|
| **125,000 phones change network:** longest wait, s | 3.5, 4.0, 3.3 | 5.1, 3.7, 4.9 | Missed. Reading the phones' probes goes first, and the socket drops 400,000 or more |
| Its peak, MiB | 487 to 497 | 494 to 501 | Growth was not measured again. It was 15% |
| **A quarter of the CPU:** longest wait, s | 9.4, 11.2, 8.4 | 12.2, 9.3, 8.7 | Missed. The rounds above, of which a stream needs two or three |
| Its p99, s | 16.0, 16.0, 14.7 | 10.1, 9.2, 8.9 | |
| **A surge** of 60,000 a second: median, s | 3.0, 3.7, 2.6 | 2.1, 1.8, 1.7 | 0.1.0 has 2.7 to 3.9 |
| Its p99, s | 10.1, 11.6, 8.8 | 7.4, 6.9, 6.4 | 0.1.0 has 10.6 to 12.7 |
| Of 110,000: p99, s | 15.9, 16.0, 15.4 | 16.4, 14.6, 15.7 | 0.1.0 has 15.8 to 16.7. Reading and opening alone are more than the CPU |
| Its longest delay, s | 18.8 to 18.9 | 19.0 to 22.5 | 0.1.0 has 18.4 to 18.6. Our socket drops three times as many |
| Delivered in both, beside 0.1.0 | Up to 3% less | Up to 4% less | The 28% did not show, in whole runs' counts. The time to catch up was not measured |
| Requests at 3.5 times `mix-requests` for 3 s: p99, s | 7.5, 5.6, 3.3 | 5.9, 5.4, 5.6 | No gain. One pair on a busy machine had 20.2 and 4.6. The jump near capacity was not measured again |
| **Players beside a surge:** p99, ms | 58, 106, 48 | 67, 115, 30 | Missed in two runs of three. Not traced |
| Their longest wait, s | 1.0, 2.0, 1.1 | 1.4, 0.8, 0.9 | Open |
| Players beside loud rooms: p99, ms | 54, 162, 64 | 177, 68, 167 | Open. [The rooms' rate becomes a habit](scheduler.md#neighbours) |
| `halls`: longest wait, s | 4.0, 3.9, 3.9 | 4.7, 3.1, 4.1 | Open. In a throttled run's trace, drops cost streams further rounds. Downloads waited 1.1 to 3.5 s, from 1.0 |
| `hopping`, s | 3.7, 3.9, 2.9 | 3.6, 1.6, 4.2 | Open. Not traced |
| A handler of 150 µs, simulated, s | 11.1 | 0.9 | **Fixed** |
| Half of the budget, simulated, s | 4.7 to 6.1 | 1.8 to 1.9 | **Fixed.** Past all of it streams are still stopped |
| **A broadcast to 500,000** | 470 ms | Not run | [Held](fan-out.md#a-broadcast-to-500000) when last measured |
| **500,000 return after a kill** | 1.15 to 1.21 ramps | Not run | [Missed](restart-rush.md#what-is-left) when last measured |
| Memory after a rush, the peak over the budget, and over 56 stops | | | Not part of this work |

## The tests that depend on their start

Each scene is within a tenth of its bound, so the draw of its phones' messages decides. Eight starts each:

| Test | Longest wait, s | Cause |
|---|---|---|
| A quota, with 1,500 phones | 2.8 to 3.2, and **three starts fail** | Traced. The first round after the quota begins is the longest: no loss has slowed the phones yet, and their probes are read first. Later rounds take 1.8 s. It fails so under the old rule for skimming too |
| All change network | 2.65 to 2.99 | Probably the same probes. Not traced |
| A change of network at six times the capacity | 2.3 to 2.95 | Likewise |
| Loud halls | 2.4 to 2.9 | Not traced |

The quota's row was measured before [one later revert](short-backlogs.md#reverted). On the final code 480 crowds, from seed 2000, all passed.

## What we would try next

Every long round that we traced begins with reading. In the simulator's quota a phone has up to 25 datagrams waiting at its first late turn, in a scene of four messages a second. A Moorline phone whose ACKs are overdue could send one probe in place of two,
and gather its messages. That is a change to the client's recovery, and does nothing for other stacks.
