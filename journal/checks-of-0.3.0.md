# Seeds, planted bugs and fuzzing on 0.3.0

The cluster was redesigned for this release. Before these runs each of its modes had played 400 fresh seeds, and no planted bug had been tried on it.
They ran on one machine with 32 cores.

## A lost log, and a gateway that hears of it late

`--groups --seed 262` failed `unconfirmed kept`. All three copies of a log restarted, and a new log began and greeted a member. Another gateway had not heard of that, and went on
accepting a game server's messages. When it did hear, it gave up all that had no answer. The game server got `GroupLost`. The new member got no error, and lacked messages from after its greeting.

| The messages | Now |
|---|---|
| Those that had never left the gateway's queue | They go to the next log. No log can have had them. The old design did that too, and the redesign had dropped it. |
| Those that it had given to the link to the old leader | They were lost, until [a lease](leases-on-logs.md) kept them from being sent. |

The second kind [cannot be sent again](a-lost-homes-messages.md#what-cannot-be-saved), since the gateway cannot tell whether the old log had ordered them. The old design kept them from being owed to anybody:
a new log waited until every gateway that was in had left the old one. The shards had no such round.

## The simulated leader that took itself for gone

`--cluster --seed 238` failed `cluster heals`. It was the model of the Raft group, not the product. With two members and one vote, each leader had not heard its own beat for 5 s, and passed the vote to the other at once.
That took two ticks, and beats come every twenty, so it never ended. The model's leader no longer counts itself as gone.

## An arrival that lost to its own claim

Once records awaited a renewal, `--moves` failed `P2 reset` in 7 of 1,300 seeds. It had passed 6,250 before. Three were traced, and were alike. A connection moved back to the issuer of one of its names.
While its record was held, the source's claim on that name reached the target first. The arrival had the same count of moves, so it was ignored. A search then found the name nowhere, and the issuer reset a live connection.
An arrival now wins that tie, and 6,100 fresh seeds have passed since. Our first guess was a record that is taken back.

## An unknown fate with no gap

`--resume --cluster --seed 179959490004393` failed `rooms needless unknown`. A member was away for longer than the history, and had skipped only its own messages, of which one was refused. The earlier ones were `Unknown`, and it was told of no gap.
We first took the rule for wrong and replaced it. The seed then broke `rooms order`, which showed that the client was wrong. The rule is as it was, and both clients now report the gap.

## A wrong rule

`--groups --seed 179959500000642` failed `needless loss`. An idle game server asked for an outcome after its gateway's shutdown, and got `GroupLost`, as documented. That now counts as a loss only if a message awaited it,
and any other answer after a shutdown fails.

## Finds that cost only time

Each is a known issue, with a test that is expected to fail.

| Rule | Seeds | What is known |
|---|---|---|
| `group stall`: a gateway cannot leave | 5 of 5,650 of `--groups` | Three were examined. Each had bursts, megabytes of history, and links with 1 or 2% loss and up to 40 ms a round trip. One had not left after 25 s, and all left within 4 s once the loss ended. That last build had an unrelated planted bug in it by mistake. |
| `P5 progress` | 4 of 30,000 plain seeds | Each has a receive rate and a budget of 200 KB or less. The receiver refuses packets, and in the one that was read the sender's window was two packets. |
| `P5 leak` | 1 of those | An abort is repeated for a `close_timeout` of over two hours. |
| `P5 starved` | Crowd 842961284003 | The same scene as the known one: idle phones all change network, on a socket of 400 KB, and one waits 3.02 s. |
| The log's `wait` | 6 of 1,150 of `stalls`, 3 of 1,200 of `overload` | Up to 3.6 s and 6.4 s. They were not traced again, and have the known issue's messages. |

One more has no test and no known issue. `--resume --cluster --seed 179959840000097` fails `rooms stall` at 594fede9, and plays differently on other builds. Its phone has left every room, and its `close` gives `Ok` only after 6.2 s.
The rule allows 5 s, and `close_timeout` 10. Why it takes so long was not traced.

Five seeds also showed the empty logs' 268 KB. They pass since da8c4fe3.

## The counts

The aim was 10,000 fresh seeds of each cluster mode. **The groups' modes missed it**, since a seed of theirs takes up to 3 s of a core. No mode has played 10,000 on the last code.
"Later" is b87b2cfb to 594fede9, before the lease on logs. Most ran in builds with no debug assertions.

| Mode | At 2bf6893f | Later | Failed |
|---|---|---|---|
| `--cluster` | 10,000 | 500 | 0 |
| `--moves` | 6,250 | 7,400 | 7 |
| `--resume --cluster` | 9,250 | 3,400 | 1 |
| `--groups` | 2,250 | 3,400 | 10 |
| `--one-fault` | 2,500 | 980 | 2 |
| `--two-faults` | 2,250 | 920 | 1 |
| `--zone` | 2,000 | 780 | 0 |
| `--succession` | 3,750 | 1,160 | 0 |
| `--split` | 3,250 | 1,160 | 0 |
| `--orphans` | 2,000 | 740 | 0 |
| The log's own, over 11 modes | 11,000 | 2,000 | 9 |
| Plain | | 30,000 | 5 |
| `--knots`, `--resume`, `--room`, `--ferry`, `--crowd` | | 10,000, 2,000, 1,000, 1,000 and 60 | 0 |

With the lease on logs, 7,700 more passed: 3,000 of `--cluster`, 1,900 of `--resume --cluster`, 1,400 of `--moves`, 500 of `--groups`, 475 of `--two-faults` and 425 of `--orphans`.
So did `--groups --seed 263`, which had shown the loss that the lease cures.

## Planted bugs

All 131 of the simulator's and all 28 of the log's built and were caught, at 2bf6893f. The cluster's needed at most 120 seeds. The slowest was `Packets wait for a stop's ACK`, at 17,978 of the 20,000 that it may take.
Three that were rewritten were caught again at 7c84bfc9, and so were the two of the lease on logs. A lease that lasts too long is no longer planted, and its scripted test was seen to fail under it.

The sweeps with nothing planted found three bugs by themselves: groups' seed 262, the cluster's 238, and the log's `stalls` 82. The script now sweeps only its patches' modes. It gives the groups' bugs 300 seeds and the log's 80.

## Fuzzing

Each target ran for ten minutes at b87b2cfb's parsers, and none failed. `shards` and `links` are new. No target reads a link's framing and proof, or the places in a move's record.

| Target | `rooms` | `control` | `snapshots` | `envelopes` | `shards` | `links` |
|---|---|---|---|---|---|---|
| Millions of inputs | 4.3 | 8.0 | 24 | 152 | 1.1 | 261 |

## The whole check on 8 CPUs

`.ci/run` was written for 32, with twelve builds at once and four queues of labs. It now runs three builds at once, and one lab at a time, so each lab still has 8 CPUs. No test changed.

| From nothing | |
|---|---|
| Builds and lints | About 16,000 core-seconds, so some 35 minutes. That run shared the machine, and the part for building the tests is an estimate. |
| Tests | 8.7 minutes |
| Labs | 18.7 minutes |

`cargo test --workspace --test NAME` builds most dependencies a second time, probably because it leaves out a target that shares `syn` with the macros. Builds with no debug information might save five minutes, and were not tried.

## On the last code

At a0a84d3e, with debug assertions, 2,100 fresh seeds of `--cluster` passed, 900 of `--moves`, 1,400 of `--resume --cluster`, and 200 to 500 of each mode of the groups. So did 3,000 knots, 1,000 of `--resume`, 500 rooms, 200 ferries, 40 crowds, and 250 to 300 of each of the log's modes.
Two failed, with the messages of known issues, and were not traced: `--groups` 179960500000108 cannot leave, and the log's `stalls` 179960500000128 waits 3.5 s. The README's install and demo passed in a fresh copy.
