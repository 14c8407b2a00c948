# Allowances that fit the worker

[The scheduler](scheduler.md) failed on three workloads that were written after it. Figures are the bystanders' p99 / p99.9 in ms on one worker,
from single runs of about 20 s on a host that builds kept busy. A * marks a run in which the referee lagged. "Simulated" is `tests/load/neighbours.rs`.

## Loud rooms: a ceiling, and a room as one flow

Rooms that fill slowly make their rate a habit, and then light flows alone are too much. Letting all habits fade began only at a wait of 50 ms,
so the worker settled just under that. Now a lasting lateness of light flows cuts the largest allowances (`schedule/ceiling.rs`).

| | `beside-loud-rooms` | simulated p99 |
|---|---|---|
| Before | 104 / 215 | 63 |
| All three parts | 9.6 / 29 | 14 |
| Without the ceiling | 122 / 271* | 65 |
| Without counting a room's size | 893 / 1,155* | 107 |
| Without charging for each message of a batch | 125 / 258* | 15 |

Phone for phone a player is the busier, so without the room's size the ceiling hits exactly the wrong ones.

**The first ceiling (0ac2cba) cut whenever light flows had been late for 250 ms.** On a slowed host it takes longer than that to sort out
`beside-quiz`, and the cut then fell on the players: 1,318* and 2,613* at p99. It now cuts only if the light flows' allowances add up to half of the worker.
That sum is taken when it is needed, which also took the ceiling's accounting off each message's path.

## Hogs that came first: a heavy flow's share

A player who connected beside hogs never saw calm, became heavy in its first burst, and as a heavy flow formed no habit. Yet it asked for less
than each hog was given. Max-min fairness says that such a flow causes nobody's wait. So while any class is late, a habit may grow up to what each
heavy flow gets, and no further.

| | `beside-mixed-hogs` | simulated p99 |
|---|---|---|
| Without | 53 / 155 | 63 |
| With | 2.1 / 4; 3.1 / 9*; 2.8 / 6* | 10 |
| With, but a young flow's habit averaged over the full 2 s | not run | 69 |
| With, but handshakes get no spare time while any flow is rising | not run | 23 |

The "no further" matters as much. Before it, talkers just under the heavy line formed habits all through a surge: light work tripled in 10 s,
the ceiling fell, and the players had 513 / 1,445.

## A hall on 4 workers

Swept members used to count as rising, because as heavy flows they [were reset](groups.md#halls). Since groups
[inspect their members](our-own-lateness.md) they can be heavy: 6.3 / 11 against 8.6 / 34*, and nobody was reset. A member with traffic of its own stays rising.

## What failed

- **Leaving a waiting flow's account alone between its charges**, so that debt grows sooner. Quiet phones became heavy for their probes: `beside-quiz` stayed at
  600 to 1,400 ms for the whole surge, against 2 to 22 from its third second.
- **Moving a flow to the heavy queue as soon as it is heavy.** No gain in the simulator, and `talkers` had 17 / 42* with it and 7.8 / 141 without.
- **Giving heavy flows nothing while a surge is sorted out.** The simulated onset did not change, and with dear handlers p90 went from 14 to 360.
- **Pardoning probes.** A quiet phone that waits long sends probes, which are charged and can keep it heavy. We cancelled the debt of a flow that, after a long
  wait, had asked for no more than its allowance besides them. Side by side it was worse: `beside-quiz` 1,940* against 994*, and `talkers` 1,852* against 296*.
  Our guess is that slower members of the surge were pardoned in every round.

## Left open

- **A light slice between the heavy flows' slices.** Once heavy flows are owed half of the worker, a round is 4 ms of reading, 4 ms for them and 0.5 ms for light
  flows, which then wait 100 to 200 ms. Interleaving gave `talkers` 33* and 44* against 50* and 1,212*. But it lengthens heavy rounds, and a test
  of `siblings.rs` failed, so it was not kept. It needs the cure for writers below.
- **`tick-hogs` had 69 / 107** in the last run, against 2.7 / 4.0 on a calm host before these changes. Its ticks were 9 s behind. We have not told the slower
  host from the changes. Posts that are [excused](our-own-lateness.md) now stay where they used to reset their stream.
- **A quarter of the CPU breaks P5's 3 s.** 12,000 Harbor phones on one worker, which was stopped for 84 ms in every 100 for 20 s: streams waited up to 9.3 s,
  nothing ended, and all was normal 2 s later. The simulator's quota slows work evenly, and passes. A minute of `talkers`' surge had no wait over 1.4 s.
- **`all-move` took 14 s** on the slowed host, and once more than 16. Every phone is light in it, so classes cannot help: it is two rounds of 125,000 turns.

## Why a stream waits over 3 s at 6.4 times capacity

`tests/load/siblings.rs` had waits of up to 6.3 s there, unexplained. A trace showed three causes.

1. **A loop.** Turns may take 50 ms after a stall, and a socket that had not been empty for 250 ms passed for one. Turns grew to 10 ms and rounds to 4 s, which
   kept the socket behind. Only a real stall counts now. Over ten rates and cuts the longest wait fell from 6.9 s to 4.6.
2. **Reading takes 64% of the worker** at that rate, which is the limit of input in P5. The least turn is one full datagram of 50 messages, and 400 of those take over 2 s
   of what is left. Deficit round robin cannot shorten that. Only offering a handler less than a datagram could, and we did not build it.
3. **A writer on another thread moves in every second turn**, since it is woken in one and fills the next. Waking it as a turn ends changed the mean longest
   wait from 2.9 s to 2.8 over 14 cases, well within their scatter, and was not kept. Nor was opening the newest datagram in a turn that is cut short (3.9 s).

[Paced turns](bugs/K24-K26-K27-stalls-past-capacity.md) have since built that smaller offer, and the test with a cut is back at 6.4 times.

## Tick-hogs, side by side

One run on a slowed host gave 69 / 107 ms beside `tick-hogs` on one worker, which looked like a regression. Four alternating runs on a
calmer one gave 4.8 / 13 and 5.3 / 13 ms at 5447fb3, before the ceiling, and 4.6 / 17 and 4.4 / 18 at b450078.
