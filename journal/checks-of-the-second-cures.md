# The second cures of 0.2.0's bugs: who tried them, and what they cost

They are the commits after 431f07fe. [The first](checks-of-the-first-cures.md) has the earlier ones.

## The cost

eb4eec6e (old) and cd693787 (new) were timed alternately, three times each, by the first cures' method, so the figures include those. No fix was timed alone.
Every run was valid, kept every promise and refused no phone.

| | | Old | New |
|---|---|---|---|
| The referee, `harbor.toml`, 50,000 phones | Cores | 2.48, 2.34, 2.41 | 2.41, 2.38, 2.35 |
| | p99, ms | 1.79, 3.28, 1.53 | 1.53, 1.49, 1.49 |
| | Bytes a phone | 4,413, 4,163, 4,330 | 4,269, 4,107, 4,194 |
| A cluster of four, 4,000 phones each | Cores | 2.05, 1.90, 2.18 | 2.24, 2.10, 2.24 |
| | Rooms' median, ms | 1.99, 1.95, 1.98 | 3.55, 3.17, 3.11 |
| | Rooms' p99, ms | 3.82, 3.77, 3.79 | 5.82, 5.78, 5.22 |
| | Bytes a phone | 8,268, 8,010, 8,135 | 10,004, 9,864, 10,386 |
| The referee, `cellular.toml`, 15,000 phones, 20 s | Ticks' p99.9, ms | 77.2, 76.5, 77.0 | 77.2, 76.9, 77.3 |
| | Cores | 1.25, 1.23, 1.27 | 1.24, 1.27, 1.22 |

One gateway pays nothing that these runs show. A cluster pays about what the first cures cost. All six cellular runs missed the referee's delay budget.

## The testers

All were models, and none had written what it tested.

| Part | Build | Finds |
|---|---|---|
| The core and the cluster, with a record against the promises | 431f07fe | tallies-1 to 6 |
| Clients, the ferry and browsers | 431f07fe | dials-1 to 11, of which the first cures had caused seven |
| The operator's tools | 431f07fe | shifts-1 to 6 |
| The stricter outside checks | bb1f9ea7 | checks-1 and 2 |
| The fixes of rooms, exits and membership | 026390db | asides-1 to 6 |
| The fixes of overload | 900c780e | budgets-1 to 6 |
| The fixes of moves, keys and pairs | eb2aef7f | pairs-1 and 2 |
| The fixes of calls, closes and clients | eb2aef7f | frames-1 to 3 |

The fixes' own testers found 17 bugs. Two cures were undone for them: [waiting for memory](waiting-for-memory.md), and [a judge's proxy](a-cluster-of-two.md).
No new tester has tried the cures of those 17, links' turns at a full socket, the count of long handshakes, the pollers' turns, the single probe, or the hook for unanswered moves.

The record judged bytes, FINs, rooms' order and receipts, moves and datagrams, in 12.6 million deliveries. It judged waits only from 3 s on, and not P1's deadline, resets' truth,
bad handshakes, fairness, memory, or take-overs.

## The first testers' scripts

All 152 ran once at 492e6e37, which still had the cure of K44, and 148 passed. Those of known-3, 4 and 6 show their open bugs. Only five controls were run.

- A detour now carries moves-16's one cut link, so its script could not judge. With the way from 3 to 2 cut too, nothing was lost in one attempt.
- moves-15 and studio-8 passed without meeting their triggers.
- Servers that move a state were given `on_unanswered_move`. In ops-1 and ops-15, this build without `--cluster` stood in for 0.1.0.

## Tests that were changed

| Test or rule | What a second reader found |
|---|---|
| The groups' `call order` | **Looser.** It excuses a message that has waited for both keepers, which is asides-4. |
| The clusters' `cluster heals` | **Mixed.** `was_hasty` is gone, but the seeds restart the judges if they have themselves stopped most of a list's. An expected failure keeps the old demand. |
| `no_parked_state_is_resumed_twice_…` | Its two successors allow a second resume through the hook, and demand that nothing moves without it. |
| The outside check, and the audit | Stricter. An unheard close is excused whenever both keepers were struck, even if neither died, and any second gateway passes for the other keeper. |
| The first cures' tests of streams | **Looser.** A stop stays held through three spells of 1.9 s, and not one of 3. A lost close may end in a reset. `pressure.rs` passes if neither end has an error, and does not check that the streams arrive. |
| The case `all-move` | It judges only the 32,768 of 125,000 phones that are admitted. |

These had no second reader: the crowds' slow hook, which was changed after a seed had failed, the eight starts of the mass move, which run with the cap,
the bound of `dead_way_up`, which is twice the manual's, the groups' `two places` across two logs, and the moves' narrower excuses.

## Leads that nobody has traced

- With 5% loss and 20 ms of jitter between gateways, rooms fell a minute behind, and 54 acknowledged messages were missing at the record's end.
- On congested links, code 3 came 10 s after two gateways were cut off, and not 2.
- A cluster of both releases with overlapping faults had five unheard messages in one run.
- A member that waits for room when it is set aside is not stopped.
- Against a 0.2.0 gateway, hosted phones stood still for 38 to 73 s, three times in one run.
- A handler that gets room is not always offered its unread bytes in that turn, which costs a round.
