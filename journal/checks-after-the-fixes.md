# The checks, repeated after the fixes

## After the last fixes

All of these ran on `3b2b77a`. Later commits leave the product's code as it was there.

| Check | Result |
|---|---|
| The first testers' 143 scripts | 141 pass. clients-20 and K43 fail, and are known issues. K28 passed at its very bound of 3.0 s, and stays open. sources-10 was not run, since it outlasts its time limit. |
| Their controls | All 143 pass. |
| The referee, on `harbor.toml` with rotation, key updates and moves | 13.4 million messages to 50,000 phones. Valid, with every promise kept. |
| [The whole audit](../testbed/audit/README.md), on 32 CPUs that it shared | It passes. 36 rules were kept, and the two that need spare CPU were not judged. |
| [Planted bugs](simulator.md#planted-bugs) | The seeds catch 75 of 77. |
| [Fresh seeds](simulator.md#still-open) | **2 of 250,000 fail**, and one room of 2,000. |
| A record of clients under faults, by a model that wrote none of the code | No new bug, but **2 of its 17 runs failed**, as below. |

Three scripts were adapted: one knows the new C event, one accepts once before it is taken over, and record-1 waits for its first tick.

In the audit's `recorder-deploys`, 1,211 of 37,690 delays passed 150 ms, and were excused as waits for a CPU. To see whether the fixes had caused that, the plan was
played alone, in turn with `ddf82da`. The first pair shared the machine with other checks. No run broke a rule, and all kept the two that the whole audit could not judge.

| `recorder-deploys` alone | `ddf82da` | `3b2b77a` |
|---|---|---|
| Delays over 150 ms | 151 of 26,161, and 0 of 24,828 | 145 of 34,209, and 0 of 26,615 |
| The worst, ms | 250 and 116 | 195 and 147 |

The record had 16,324 connections of Moorline's and quinn's phones, on a host whose load reached 135. It played 1,033 deploys, of which 186 were disturbed, 35 kills, 18 pauses, 18 cuts and 17 drains.

| Promise | Cases | Breaches |
|---|---|---|
| Bytes and endings | 898,903 | 7, all while `ddf82da` served |
| Confirmations | 421,157 | 474 while `ddf82da` served. 3 that the tester traced to its harness: a cut had begun before the server accepted, and nothing was confirmed. |
| Order in rooms | 2,432,241 | 0 |
| Resets, handshakes and hangs | 310,368 | 0 |
| Datagrams | 1,257,395 | 1, with quinn, not traced |
| Delay | 38,675 | 493 with quinn or heavy loss, which it excuses. 3 that it put down to its harness, one only by inference. |
| Operations | 813,490 | 2 refused roll-backs, a known issue |

Its checker caught all 20 kinds of planted lie, though not every instance. The tester called its excuses too wide: they waive every wait of a quinn phone, about 100 of which
followed no outage, and take 8% loss for heavy. Six runs with a stricter checker showed no further loss. Three of them failed: on one wait of quinn's, on four datagrams sent
just before a phone was paused, and on the recorder's own panic.

## Before that

These ran within a few commits of each other, on a busy machine. Six small fixes came after `246278f`.

| Check | Commit | Result |
|---|---|---|
| The first testers' 143 scripts | `246278f` | 140 pass. K28 waited 3.6 s once, and K43 shows with quinn. record-1 could not judge in three runs: its first phone had no tick in time. |
| Their controls | `246278f` | All pass. |
| The referee, on `harbor.toml` with rotation, key updates and moves | `246278f` | 13.4 million messages to 50,000 phones. Valid, with every promise kept. |
| [The whole audit](../testbed/audit/README.md), on 16 CPUs that it shared | `246278f` | **It failed** three rules, as below, and could not judge the two that need spare CPU. It kept the other 33. |
| [Planted bugs](simulator.md#planted-bugs) | `246278f` | The seeds catch 74 of 76. |
| [Fresh seeds](simulator.md#still-open) | `85a09fb` | 3 of 250,000 fail. |
| A record of clients under faults, by a model that wrote none of the code | `90141df` | Below |

The audit's breaches:

- `take-over delay`, 1,683 of 242,473, and `take-over serves`, 1 of 116, after a kill of the new process. The same two broke on a starved host before (K29). Neither was traced again.
- `P2 whole timeout`, 2 of 741, at 11.6 and 11.8 s of 12. Both phones had closed 12.05 s or more before the end, and the server's task noted their last bytes 0.3 to 0.4 s late.

The record had kills, pauses, drains, deploys, cuts and changes of address, with Moorline's and quinn's phones. Its checker caught 12 falsified records of 12.

| Promise | Cases | Breaches |
|---|---|---|
| Bytes in order, once, and by their deadline | 518,928 | 0 |
| Confirmations, closes and FINs are true | 184,236 | 0 |
| Order in rooms | 5,039,876 | 0 |
| Room messages reach every member | 523,585 | 16 |
| Datagrams, resets and handshakes | 217,729 | 0 |
| Errors have causes, and nothing stalls | 2,318,143 | 2, both of one phone that ran out of IDs |
| Everything concludes; deploys and drains | 874,798 | 0 |

The 16 were relayed late, after the member had left a room that was full. A second checker, which goes by order, found none of 125,277 confirmed
messages lost in such runs. Runs past a worker's capacity had 567 stalls, and showed [tally-2](bugs/tally-2-full-rooms-stand-still.md).
