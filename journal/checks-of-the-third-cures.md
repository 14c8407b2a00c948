# The third cures of 0.2.0's bugs: who tried them, and what they cost

They are the commits after 7b5fbde3. [The second](checks-of-the-second-cures.md) has the earlier ones.

## The cost

eb4eec6e (old) and 92be1572 (new) were timed alternately, three times each, by [the first cures' method](checks-of-the-first-cures.md#the-cost), so the figures include all cures. No fix was timed alone.
Every run was valid, kept every promise and refused no phone.

| | | Old | New |
|---|---|---|---|
| The referee, 50,000 phones | Cores | 2.39, 2.33, 2.26 | 2.39, 2.36, 2.19 |
| | p99, ms | 1.66, 1.47, 1.43 | 1.49, 1.49, 1.42 |
| | Bytes a phone | 4,415, 4,246, 4,202 | 4,191, 4,203, 4,108 |
| A cluster of four | Cores | 2.06, 1.94, 1.89 | 2.21, 2.12, 2.17 |
| | Rooms' median, ms | 2.00, 1.97, 2.00 | 3.09, 3.49, 3.06 |
| | Rooms' p99, ms | 3.89, 3.75, 3.87 | 5.27, 5.77, 5.12 |
| | Bytes a phone | 8,537, 8,272, 8,678 | 10,127, 10,402, 10,516 |
| The referee through a take-over from old | p99, ms | 37, 17, 18 | 26, 19, 26 |
| | Slowest message, ms | 264, 131, 131 | 174, 108, 137 |

All six take-overs missed the referee's delay budget, and one of each passed 150 ms. The take-over back to old was in the script, but its log was not seen.

The cases of `testbed/known` ran in the same way with 70bdc2d0 as new, side by side on 8 CPUs each of an idle machine.

| Case | | Old | New |
|---|---|---|---|
| `quota` | Longest wait, s | 9.2, 9.7, 6.4 | **6.4, 7.6, 8.0** |
| `all-move`, all invalid for the phones' own lag | The same | 2.6, 4.7, 2.96 | 0.8, 0.7, 1.4 |
| | Phones in service, of 125,000 | Over 124,000 | **About 31,700** |
| `halls`, the first old run invalid | Longest wait, s | 3.1, 4.2, 3.4 | 2.8, **3.05, 3.3** |
| `hopping` | The same | 3.6, 5.8, 4.9 | 2.1, 2.0, 2.2 |
| `memory` | Growth on a budget of 256, MiB | 368, 358, 360 | **366, 366, 366** |

So `quota` is as it was. The shorter waits that [were seen before](places-for-a-round.md#the-cases) did not come again.

## The testers

All were models, and none had written what it tested.

| Part | Finds | Of those, caused by these cures |
|---|---|---|
| The core and the cluster at 7b5fbde3, with a record against the promises | diaries-1 to 4 | |
| Clients, the ferry and browsers, the same | handsets-1 to 5 | Two by earlier cures |
| The operator's tools, the same | stewards-1 to 4 | |
| The log of late calls | ledges-1 to 11 | 7 and 9, and 1 became likelier |
| Its cures | relays-1 to 5 | 1 and 3 |
| Membership | benches-1 to 7 | 2, and 4 to 7 |
| Its cures | quorums-1 to 6 | 3 and 6 |
| Closes, and keepers' readers | partings-1 to 7 | 1 to 3, 5 and 6 |
| Orphaned logs and movers | heirs-1 to 5 | 3 and 4 |
| The memory budget, and pollers | surges-1 to 8 | 1, 4, 6 and 7 |
| Dials, routes, the ferry, C and C# | radios-1 to 4 | 3 |

So they found 66 bugs, and these cures had caused 23. Three cures were undone: [refusals by network](large-networks.md), [pollers' parts](bugs/handsets-3-pollers-share-by-order.md),
and [a mover's trust in an orphan](bugs/partings-7-mover-and-an-orphan.md). relays-3, partings-3, quorums-6 and [one that a control found](bugs/ops-13-new-addresses-by-restarts.md) are the regressions that stay, since the bugs that their causes cured were worse.
No new tester has tried the cures of stewards-4, radios-4, relays-1 beyond its finder's scripts, or heirs-3 and 4 beyond theirs.

The record judged bytes, FINs, rooms' order and receipts, moves, take-overs and datagrams, in 43 runs. It did not judge waits, scale or most limits of memory, and had no planted lies.

## The first testers' scripts

All 152 ran once at fd43b3ea, with their controls. 149 passed, and those of known-3, 4 and 6 show their open bugs. All controls passed but ops-13's. moves-15 and studio-8 did not meet their triggers.
Those of ops and guards ran again after a fault of our own set-up, and so did studio-10's control, which had timed out.

[The patch](first-testers-scripts.patch) has all that they need for today's calls and steps. Their programs must not be built under `/dev/shm`, which two folders hide.

## Planted bugs

At 7b5fbde3, the pass with nothing planted was clean. Only the first 62 of the 146 were then run, and 4 were **not caught**:

- New judges come into force before they have given their leases.
- A quiet phone does not show its new tunnel.
- A home adds to a log that it has sent away.
- A log that is handed over takes what was on its way to an earlier one.

## Tests that were changed

| Test or rule | What a second reader found |
|---|---|
| The outside check's "unheard close" | **Stricter.** Both keepers' absence excuses it only beside a death, though of any gateway. |
| Two tests of streams, `dead_way_up`, W18 | **As strict as 0.2.0's again.** The stop that is held for 3 s is an expected failure. |
| The mass move's eight starts | **Looser.** They admit 262 phones, and only one start has 1,000 with no limit. |
| The crowds' slow hook | More like the real one, and a lighter load. |
| `connections_follow_their_packets_to_a_full_gateway_…` | **Looser**, and changed after it failed. It allows 3 phones to be left at 10 s, and none at 30. Each packet draws a lot. |
| The simulator's second handshake in one dial | **Looser.** It demands no reason for one, only that neither end was established. |
| `stopped_listener.rs` | **A little looser**, and changed after it failed. A wait of 300 ms replaces the proof that the stream came before the stop. |
| `a_phone_that_does_not_ask_again_…` | It passes by the new event, and demands nothing for a program that has only `on_draining`. |
| `a_gateway_that_was_stopped_earlier_…` | **Looser**, and changed after it failed. It no longer judges deliveries while the keepers are dead. |
| The groups' `call order` and `two places` | Stricter. Under faults, a mover is still not compared with its source's neighbours. |
| The moves' excuses, the cluster seeds' operators, and `.ci/run` | Stricter. A restart of the judges no longer revives a refused list. |

[The wait in the handles' moves](bugs/move-crosses-a-first-inquiry.md) had no second reader.
`a_slow_gateway_that_everybody_dials_…` passes by its seed: 2 of 10 others fail it.

## Leads that nobody has traced

- With 50,000 rooms, a rolling restart took p99 from 3 to 455 ms, and one room waited 2 s, or 13 s short of CPU.
- Two members that read promptly got code 1 in another gateway's pause, on a budget of 3 MiB, once.
- On TCP, about 1% of dials under repeated suspends failed, or skipped a healthy server.
- Four Firefox downloads heard nothing for 12 s beside kills, with no restart hints.
- In a flood, dials that are put off outlast `moorline connect`, which then advises to check the firewall.
- Dropping a pre-copy's `Member` after its stream was rejoined seemed to reset the live stream.
- By reading, an orphan might still be trusted wrongly: if the asker's view is late, or if all others were leaving and a new gateway has entered. A forerunner's mark might keep a gateway from exiting.
- By reading: a wrong certificate on TCP alone keeps a failover dialling. A ferry stays ready beside a dead gateway if ICMP is dropped. A bad certificate or keyring on disk blocks SIGUSR2.
  A stale list on a 0.2.0 gateway may impose its dead judges. Calls that are refused after relaying has stopped are not counted in `is_complete`. A client now withholds ACKs ahead of its session too.
