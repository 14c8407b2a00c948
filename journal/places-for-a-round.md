# A worker admits only so many connections

## The problem

An overloaded worker gives each waiting connection a turn in each round. A stream waited about three rounds, a round grew with the connections, and the only limit was two million.
**The limit ends the stall of a mass move. It does not make P5 hold for busy phones in a surge, or short of CPU.** The variants are in the commit "Try ways to shorten a wait under overload, behind switches".

All real figures are single runs of one worker, with Moorline's phones, on a shared 32-vCPU EPYC guest. Many were invalid for the phones' own lag, which reached 0.1 s, and 1.1 s beside 92,000 refused phones.

## The limit

| Option | Verdict |
|---|---|
| Derive it from measured costs | Not built. Quiet phones cost nothing until they all act, so the measurement comes too late. |
| 16,384 for each worker | Harbor takes 13,600, with its vanished phones. It could then take a fifth more, so an evacuation in a cluster of under six would end connections. The surge below fails at 12,500 too. |
| **32,768** | Kept. Harbor's gateway can admit all of a sibling's phones, and the published 57,500 on two workers fit. |

It counts for all workers together, since with portable sockets one worker gets every dial. A worker that is over its part passes the rest on. A take-over is bound only by `connections_max`, so it drops nobody.

## Why a wait took three rounds

We logged each turn of a sample of connections.

| Cause | What we did | Alone, in the simulator |
|---|---|---|
| A hall's member waits for the sweep, and then for its own turn | The sweep's visit sends | Lines' longest wait fell from 2.1–2.9 s to 1.6–2.8 |
| Skimming drops the phone's ACKs, and the window stays full | It begins only once half of the window is free | On top of that, echoes' longest fell from 3.0 to 2.2 s |
| A waiting phone sends two probes at each timeout, and all are read first | One, if it repeats all that is in flight and nothing was ever lost | The quota's eight starts fell from 2.7–3.1 s to 2.6–2.8. A real run with single probes showed no gain |
| Padded path frames spend a moved phone's amplification limit | Streams' bytes replace the padding | One wait of 4.0 s went |
| A relayed message needs its speaker's turn and its listener's | Nothing | |
| Waiting datagrams fill their 32 MiB, so repairs are dropped too | Nothing. See below | |
| A handler that is given room is not always offered its unread bytes in that turn | Untried. `dispatch` could owe it every event that is ahead of it | |

## What failed

- **Opening only a turn's first and last datagrams.** The simulated quota went to 4.8–6.7 s, and the mass move to 7.2–8.0 s.
- **Sharing a turn again after its handler has run.** It changed few of the halls' waits.
- **Eight times the memory for waiting datagrams.** Drops ended, but rounds grew from 1.8 to 2.7 s.
- **One probe on a cluster's links too.** A phone timed out in `an_evacuation_loses_nobody_although_the_links_are_over_half_the_idle_timeout_behind`. Why was not traced. Links keep two.
- **Our first figure, 30 µs a turn,** made three rounds of 32,768 fit 3 s. With the reading and the other classes it is 60 µs.

## The cases

`testbed/known`, with the gateway pinned to one CPU. The machine's load was 20 to 60, so these are not quiet cores.

| Case | Longest wait before, s | Now | Phones in service |
|---|---|---|---|
| `all-move` | 3 to 6 | 2.3, 0.6 | 31,500 of 125,000. The rest were refused |
| `hopping` | 1.6 to 4.2 | 1.4, 2.9, 1.0 | |
| `halls` | 3.1 to 5.1 | 2.0, **6.2**, 2.2 | All |
| `quota` | 3 to 21 | **3.2**, 1.7, **3.9** | 9,900 or more of 12,000 |

"Before" is [from earlier runs](cost-of-being-behind.md). Beside these, the old code gave 2.9 to 4.6 s in `halls` and 2.6 to 20 s in `quota`, so noise is larger than any gain there.
The 6.2 s came at the highest load, and was not traced.

Without the limit, the simulated mass move of 125,000 waits 2.7 to 3.03 s, by its start. With 250,000 it waits 12 s.

## What stays open

`harbor.toml` with a surge of 12 s, on a whole core. Phones times factor is about the same in each row.

| Phones, and factor | Longest round, s | Longest wait of a tick, s | Of a room | Of an echo, which includes requests behind their phone's backlog |
|---|---|---|---|---|
| 12,500, 14 (two runs) | 1.3 | 1.3, 1.5 | 3.1 | 3.9, 4.5 |
| 22,000, 8 | 1.6 | 3.6 | 5.6 | 9.4 |
| 29,000, 6 | 1.8 | 4.5 | 7.9 | 11.4 |
| The same, never skimming | 1.7 | 3.5 | 6.8 | 10.5 |
| The same, skimming, with eight times the memory | 2.7 | 3.4 | 5.1 | 8.0 |

**A quarter of the CPU.** 12,000 of Harbor's phones took 360 to 470 ms of each second, so a quarter is 90 to 118 ms. Throttled, they still sent 25,000 datagrams a second, and reading those took 45 ms.
With 160 ms the worker gave 5,500 to 8,000 turns a second in its long rounds, which is 14 to 21 µs each, with all else that it does. A quarter leaves 45 to 73 ms, or 2,100 to 5,200 turns.
A round of 12,000 then takes 2.3 to 5.7 s, and a relayed message needs two. To fit 3 s a worker could hold 3,200 to 7,800, and Harbor needs 12,500.
That is this design's arithmetic, and no proof that no design can do it. `streams_keep_moving_under_that_quota_on_a_worker_that_has_nearly_all_its_places_taken` is the expected failure.
