# One Raft group says who is in

The judges' leases needed a list that every gateway shared, and agreed on nothing else. So each room needed inquiries, witnesses and tickets to find its keepers, and about a
third of the known issues were the cluster's. One small replicated state, of the members and each shard's row, replaces all that. `moorline-control` is that state's Raft group.

## The library

| option | outcome |
|---|---|
| **openraft 0.10.2 with redb 5** | Chosen. A prototype of 1,060 lines never panicked or lost a commit, through about 55 overlapping faults. The two add 27 crates to the lock file, so phones leave them out by a feature. Its API still changes, so it is pinned. |
| raft-rs 0.7 | It has no I/O, so the simulator could have run it. But its last release was in March 2023, and it needs protobuf 2, which has an advisory. |
| omnipaxos | Only read. It has no learners and no read index, and a change of voters starts a new instance. |

The price is that the simulator does not cover this crate. Its tests give each gateway a tokio runtime with a paused clock, and step them in turn over a virtual network.
Dropping a runtime is a power cut, and not stepping it is a pause. At every step they check that plans agree, that no committed row is lost, that no process returns, and that a renewal follows a current plan.
openraft draws its own timeouts, so a seed fixes the faults and not the run.

## Watchers, not learners

| prototype, idle, % of a core | leader | voter | other |
|---|---|---|---|
| 100 processes, the others as learners | 21 | 0.8 | 0.8 |
| 100 processes, the others as watchers | 6 | 0.9 | 0.2 |

The prototype's watchers polled the leader, and had to find it again after each election. A new leader also counted everybody's silence afresh, which would have held its predecessor's shards for 0.9 s.
Now every gateway beats to **all** voters, and the leader pushes each change to whoever it hears. So no watcher looks for a leader, and a new one already knows who is dead.
In a debug build, the thread takes 4.6% of a core at the leader of 6 gateways, 3.3% at a voter and 1.7% elsewhere. With 40 those are 7.4, 5.3 and 1.5%.

The planner runs on this thread too, so a busy worker delays no repair.

## Fail-over

This is the time from a kill until every survivor has a plan without the victim, with five gateways on virtual time. Each row has 20 or 30 kills.

| victim | first design: median, worst | now |
|---|---|---|
| A follower | 0.35 s, 0.40 s | 0.36 s, 0.41 s |
| The leader | 0.66 s, 0.72 s | **0.54 s, 0.58 s** |
| The leader, with syncs of 20 ms | 0.79 s, 0.86 s | 0.65 s, 0.70 s |
| The leader, with syncs of 100 ms | 1.39 s, 1.56 s | 1.29 s, 1.42 s |
| The leader, with a round trip of 100 ms | Over 10 s in one run of 60 | 1.15 s, 1.22 s |

Six real processes on a busy machine agreed with the first design: 0.34 to 0.39 s for a follower and 0.64 to 0.74 s for the leader, to the commit, in 8 kills each.

The first design had election timeouts of 150 to 250 ms, and every new leader listened for 220 ms before it judged anybody, in case it had itself been cut off.

- **The longer timeout must pass two round trips and a heartbeat**, and not one, as we had guessed. We take it that a follower has one heartbeat in flight, so that the newest acknowledged one can be that old. At 250 ms, leaders came and went. It is now 300 ms.
- A voter now waits only if it has *not* been hearing most voters. That gave back the 220 ms. With no wait at all, a network that had been down for everybody marked sound gateways silent.

## Traps in openraft

The prototype fell into the first four. The tests named here fail when the remedy is taken out.

| trap | remedy |
|---|---|
| Elections never back off. With 100 ms syncs the prototype had no leader for 25 s. | No pre-vote goes out for four sync times after a vote is saved. Without that, fail-over with 100 ms syncs takes 2.5 s for 1.3, and with 250 ms syncs over 10 s for 3.0. |
| A restarted leader skips the pre-vote: 8 needless elections in 15 restarts. | `enable_leader_restore` is off (`a_restarted_voter_causes_no_election`). |
| Followers wait out the leader's lease, and then their timeout. | Short timeouts. |
| `voter_ids()` has both halves of a joint configuration. | The state names only configurations that are not joint. |
| Pre-vote is off by default, and the transport's default always grants. | It is on, and implemented. |
| A leader without a majority never steps down. | Renewals use `ReadIndex` (`a_minority_with_the_old_leader_gets_no_plan_and_no_renewal`), and a leader acts only while a majority has lately answered. `quorum_loss_probe_interval` is on as its manual advises, though no test of ours needs it. |
| A lost log is undefined behaviour. | Raft's ID is random for each disk, and is not the gateway's number. [An old disk](old-disks.md) takes a new one. |
| There is no forced change of voters. | Founding and recovery both write a snapshot with one voter. |
| Voters that all move cannot commit their new addresses. | Addresses are kept outside Raft. |

## Choosing the voters

The prototype took one, three or five of those that it heard. That went wrong in ways that its trials did not play.

- **Of three gateways, one dies.** One voter was left, so after a power cut the other two, a majority, could not come back. A silent voter that has no replacement now keeps its place.
  So does one that has just left, for a minute, and a rolling restart then changes no voter.
- **All are stopped together.** They are heard to leave one by one, and the vote ran to the last alone. A smaller set must now be wanted for 200 ms.
- **A voter leaves just after another has died.** The dead one still looked heard, and one voter of three was left. A voter's exit is now recorded only once a majority has beaten *since* it asked.
- **A gateway is cut off from the leader alone.** Other voters take turns to pass its beats on, and to send it plans.
- **A gateway can send but not receive.** It stayed up for 3.4 s. Its beats now say that it hears nobody.
- **A gateway reaches the leader and no other voter.** It was chosen to vote, could never [vet its disk](old-disks.md), and held up a voter's exit. Only one whose Raft runs is chosen now.

A gateway that advertised a wrong address was admitted, and logged nothing. A process is now admitted only once a plan has reached it, and says so if none does.

## Leaving on a slow disk

An exit waited 2 s for the cluster to record it, and 1 s without a leader. To pass the only vote on takes about twenty syncs and an election, so on a slow disk a clean exit left the other gateway with no majority.
It now waits while most voters answer, for 20 s at most. That showed two more faults, on virtual time, with 12 runs of each:

| every sync takes | the sole voter has left, s | with deference | a killed leader of five is out, s |
|---|---|---|---|
| 100 ms | 1.7 | 1.6 to 2.3 | 1.1 to 1.3 |
| 200 ms | 3.6 to 5.6 | 3.5 to 5.6 | 2.4 to 4.3 |
| 300 ms | 5.2 to 5.5, and **never** in 7 runs | 5.5 to 8.8 | 3.5 to 7.6 |
| 500 ms | 9.2 to 19, and never in 1 | 9.2 to 17 | 5.3 to 7.3 |
| 1 s | 17, and never in 7 | 17, and never in 3 | 11 to 25 |

- A sync that outlasts the leader's lease of 300 ms lets a follower unseat it. We take it that the leaver won the lead back, and passed it on again, for ever. One that has passed the lead on now keeps out of elections four times as long as the others.
- A vote may wait for two syncs, so a call's limit of 2 s left no margin for syncs of 1 s. It is 4 s, in all of the table.

## Recovery

`recover` empties every row, so all rooms begin again. Keeping the rows looked kinder. But the lost voters may have dropped a copy and gone on confirming, and that copy would then continue the log with messages missing.
Members and numbers are kept, since any gateway may still have connections. Survivors that hear of a recovery drop their logs even if they are a sound majority, so it asks all that it can reach first, and the operator must name each silent voter.

## Growing and shrinking

`testbed/cluster/idle.py` grew an idle cluster from 3 gateways, on one machine, with a debug build and a load average of 40 to 160 on 32 cores. So these are upper bounds, of one run each. CPU is the whole process's.

| gateways | all ready after | % of a core: leader, voter, other | a killed follower is out, and replaced | the leader |
|---|---|---|---|---|
| 4 | 0.3 s | 5.8, 4.9, 3.2 | 0.32 s, 0.9 s | 0.55 s, 0.7 s |
| 16 | 0.7 s | 6.7, 5.0, 2.5 | 0.36 s, 0.5 s | 0.57 s, 0.8 s |
| 40 | 1.9 s | 9.4, 7.3, 2.3 | 0.39 s, 0.6 s | 0.81 s, 2.0 s |
| 100, before [the cure for late answers](control-traffic.md#late-answers) | 57 s | No leader when asked, 30, 7.0 | 0.43 s, 0.7 s | 0.56 s, 0.7 s |

Each process held 52 to 92 MiB. Stopping 60 of the 100 at once took 3.4 s, and each further step down to 3 took 1.1 s. All exited with 0, and none was left silent.

**A hundred did not work well there**, though [they do with cores to spare](a-hundred-gateways.md). In two runs after that cure they were not all ready within 120 s. In the second, with a load average of 340, forty took 43 s too.
The processes then probably had less CPU than they need when idle, and a voter's share was no larger than a watcher's. Raft's messages wait in one queue with the beats, and its timeouts are fixed, so such voters elect no leader.
Whether that is the whole cause needs a quiet machine. If it is, serve Raft's messages first, or lengthen the beat as the cluster grows.

## Against the manuals

A first reading of openraft 0.10.2's and redb 5.0.1's manuals changed nothing. A second, by a model that had not written the code, followed openraft's production checklist and the traits' contracts into its source, and found three breaches. Each was seen before its cure.

| breach | what it did | cure |
|---|---|---|
| redb checks a file only after a crash, and openraft calls a damaged log undefined. | After a clean stop, a gateway started from entries with a changed bit. As leader it would give out a plan that differs from its version's. | The file is checked at every start (`a_file_that_was_damaged_after_a_clean_stop_is_refused`). |
| The manual says that `running_state` holds every fatal error, but a panic only closes the metrics' channel. | The voter still said that it could vote, so nothing would replace it, and a sole voter still said that it led. | A closed channel is a failure (`a_panic_in_openraft_is_a_failure_and_ends_the_lead`). |
| We give calls 4 s in place of `RPCOption`'s deadline, and no heartbeat follows an open one. | A voter that restarted at a new address was ready before the leader reached it. In four schedules, the next death cost the leader its lead, and took 0.43 to 0.45 s to repair. In a fifth it took **2.6 s**. | A call ends when its disk is heard at another address. All five take 0.35 to 0.39 s (`a_voter_that_is_ready_at_a_new_address_counts_in_the_leaders_majority`). |

| contract | how it is kept |
|---|---|
| The store passes openraft's suite | It had never been run. It passes, and is now a test. |
| Votes and entries are written in one order, and are durable when reported. Entries can be read at once, and have no hole. | One queue, which stops at its first failure. redb's default commit is atomic and synced. |
| A snapshot is durable before its entries are purged | The purge waits for it, and is behind it in that queue. `get_current_snapshot` can give one that is not yet synced, but its state is committed. |
| Without `save_committed`, no read before recovery | A state is made known only after a `ReadIndex` in that term. No read uses a leader's lease. |
| An ID is never used with an erased log | A wiped or old disk takes a new one. A survivor of a recovery keeps its ID, but the recovered group's log has never named it. |
| A call reaches the node that it names | Each names its disk and its cluster. |
| A learner catches up before it votes. One change at a time, and a joint one may be left unfinished. | One task makes them, and finishes any that it finds. |
| `pre_vote` and `transfer_leader` are implemented. The probe interval is at least two timeouts. Metrics are not borrowed across an await. | They are so. |
| `allow_log_reversion` is not for production | **Not kept.** It checks nothing. Our own check of old disks comes first, and this only keeps a leader from panicking at one that nobody could have noticed. |
| A removed voter is shut down | **Not kept.** It stays a gateway, and asks for pre-votes that its shorter log cannot win. |

What we rely on beyond the manuals, and must read again at an upgrade:

- Founding writes a snapshot, a vote and a purge by hand, at an index of up to 2^48, since they must be synced together with the cluster's ID. The manual uses `install_full_snapshot`.
- `Unreachable` is no grant of a pre-vote. The trait and the code say so, and the page on pre-votes says the opposite.
- A panic closes the metrics' channel. Only a private comment says so, and our test.
- postcard can carry openraft's types only while none skips or flattens a field.
- A term may have several leaders, so `has_read_in_term` can hold on a follower. Its state is then committed, and no older than what it read.
- After a crash, redb takes damage to the last commit for a torn write, and goes back one. Only [the count of promises](old-disks.md) notices that. A page that rots while the file is open can get a new checksum.
- Where a filesystem has no locks, redb opens without one. It walks the whole file at each start, which the cut at 200 entries keeps short.

## Left open

- A cluster that is stopped slowly ends with one voter, and starts again only with that disk. Keeping the votes would leave the last to drain without a planner.
- After a power cut, shards that had a copy on a machine that never returns wait for `remove`, though their other copies have restarted. That copy may have the only record of confirmed messages.
