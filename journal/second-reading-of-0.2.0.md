# A second reading of 0.2.0's hot path and changed tests

The speed work added caches and shortcuts to code that every packet passes. A reader who wrote none of it asked of each what makes it stale.

## The shortcuts

| Shortcut | What could make it false | Verdict |
|---|---|---|
| A visit without the group's lock | A publication, a leave, a cut-off or a close between its two locks | **One bug**: [the group becomes small](bugs/visit-to-a-shrinking-group.md). |
| A small group's supply, kept in the table's entry | A move or a take-over drops it | Sound. The guard applies it first, and a freeze counts it as an operation. |
| Rings from a thread's stock | Another connection's old bytes leave | Sound. Every read is checked against the ring's length, in release builds too. |
| The same, and the budget | Spare rings are not counted | They are bounded, at 1.75 MiB a thread. A ring in use counts whole. |
| Plain halves, and the table's keys | A change that leaves a stream filed wrongly | Sound. Debug builds file it again and compare. |
| A server's calm span | A new timeout or keep-alive, or a restored record | Sound. Each recomputes it, and so does the auditor. |
| `wants_minting`, `Plan::Streams` | Retirements, probes, a close, an unvalidated path | Sound. |
| Acknowledged packets read in place | A push or a tidy between the ACK and the reading | Sound. Loss detection only advances the mark. |
| No pacer while thin | A new path keeps the old pacer | Sound. It goes with the controller. |
| The wheel's chained lines, the directory's heads | A refiling into the bucket that is being emptied; a state read before the lock | Sound. |
| `confirm_answers_lazily` | A close or a drain after a lazy FIN | It waits up to 500 ms for the ACK, as documented. No seed played the setting. Now two in five do, and all crowds. |

## Beside 0.1.0, in virtual time

- **The grid** (`--seed 31`): all 26 suites printed the same figures after the pacer's change. Six were run again after the flight's, with no difference.
- **Delay under loss**, on one stream: 1% and 5% loss, 20 and 100 ms, both directions, and four rates from 100 B to 10 KB a message. Of these 32 cases 29 print the
  same figures. In the others the mean differs by 0.2% at most, and the p99 by 0.6%. One p99.9, the second worst of 2,000 messages, went from 476 to 502 ms.
  Work took no time in these runs, so they say nothing of a busy worker.

## Sweeps

About 129,000 fresh seeds, 2,000 of moves, 1,900 of groups, 3,100 ferries, 300 clusters and 320 crowds passed, on seven builds along the way.

- **Two of 6,000 rooms** reset an eager member: 179943182450005 and 179943187950142, at "Let a worker always set one batch of datagrams aside". Both have 12 members, 1 MB/s,
  60 ms and 55% of the budget held, which fits the known issues on such members. Which seeds fail changes with the build, so we compared rates on rooms of that kind: 12 of 1,033 with 0.1.0, and 14 of 1,067 now.
- **Seed 179943288651215** passes, but takes two minutes. Its window is one byte, so it lasts 2,750 s, with an audit in every millisecond.
- Two earlier seeds were bugs in code that 0.1.0 has too: [a close](bugs/close-passes-queued-posts.md), and [a reset](bugs/reset-behind-a-long-read.md).

## Changed tests

| Change | Verdict |
|---|---|
| `P5 stall` excuses posts that a turn's close has passed | **Refused**, and reverted. The transport was wrong. |
| `no_more_than_64_records_await_a_paused_target`, renamed | Accepted. It keeps the 64, and adds that a silent target gets none. |
| Two drains in `cluster/moves.rs` | Accepted. The assertions are the same, and they now prove that a record was sent. |
| `one holder` and `queued calls` excuse a restore that ends in `MoveUnanswered` | Accepted. The doubt fails the seed unless that end comes before the next check. |
| Take-overs in a cluster, in three tests | Accepted. Such a take-over is now refused, and a test asserts that. The product promises less. |
| A page's 500 ms, and its `delivered: true` | Accepted. They asserted a false confirmation. The new tests cover both the close and the drain. |
| Late posts, and last calls with 0.1.0: two tests that were expected to fail | Accepted. The first is stricter. The second asserts a refusal, and then the bytes. |
| The phones' excuses with `--cluster` | Accepted. A timeout is held to the gateways' count of lost moves. A lost room is excused in any room for 5 s after a kill or a long pause, so only the simulator judges `needless loss`. |
| The audit's untested rules; time limits on children and CI's steps | Accepted. Stricter. |
| Refreshed planted bugs | Four were run and caught: the empty send, the close's confirmation, the halted sweep and the record used again. |
| `moves/orphans-not-announced.patch`, deleted | The seeds of moves do not catch it, so only a scripted test guards that code. That test was not run with the bug planted in this reading. |
| Game servers' tests, which now use a `Publisher` | Accepted. The assertions are the same. |

## The fleet lab's `loss`

It failed in 4 of 7 runs, and in 3 of 4 with 0.1.0. It demanded a timeout of all 49 phones of the dead gateway. One to three had changed network until they had no ID left,
and ended sooner with NO_VIABLE_PATH, [as designed](scarce-ids.md). So the test was wrong. It now counts both ends together. Their sum must still be exactly
that gateway's phones, and scenarios that expect no timeout accept neither. Three runs then passed. This is the reader's own change.
