# A second reading of the Raft group, the numbers and the old disks

A model that had not written the code found all of this **by reading** b6319aa0. It built and ran nothing. Its text follows the table, with the lines and the manual of that commit.
Paths are in `crates/moorline-control/src` unless they say otherwise. The worst come first.

## What became of each find

Each test that is named here was seen to fail before its cure.

| find | outcome |
|---|---|
| 1 | Cured, in [another way](old-disks.md) than the reader's: a watcher would still have taken the copy for the successor, and both would have erased their logs. `a_fresh_copy_of_a_sole_voters_disk_is_refused`. A copy that cannot reach its original is now refused by any gateway that can (`a_copy_that_cannot_reach_its_original_is_refused_by_those_that_can`). The rest is [a limit](limits-of-control.md). |
| 2 | Cured. `a_stale_copy_does_not_make_the_original_erase_its_log` |
| 3 | Cured. The count is now 128 bits, with promises above starts, so the stored sample still opens. `nor_does_it_after_many_starts_that_nobody_heard` |
| 4 | Cured. A member goes on as a watcher until a turn's write is synced. Any other failure of the thread expels the gateway, with the reason `ControlFailed`. `a_gateway_whose_disk_has_failed_follows_a_recovery`, `a_gateway_whose_disk_is_frozen_follows_a_recovery`, `the_workers_are_told_when_control_cannot_go_on`. No test has the thread panic. |
| 5 | C2 and the manual now state it. A copy that reaches its original no longer causes the silence. A holder at another address must be silent for 2 s (`a_copy_does_not_replace_an_original_that_pauses_for_a_moment`). |
| 6 | Stated as a limit, in the proof and the manual. |
| 7 | Stated in the manual. |
| 8 | Cured. The reader's cure was not enough for an asker that already has the first gateway's token, so a question is bound to the process of the first token that it is sent with. `one_order_is_served_by_one_gateway` |
| 9 | All four are cured. `voters_that_are_restored_together_lead_nobody`; `a_restart_with_a_shorter_idle_timeout_waits_out_the_longest_lease`; `of_two_recoveries_at_once_the_winner_has_the_later_plans`, for which a recovery's versions follow from its gateway's number. Shutting down would not have done, since rows pass between gateways. redb has a thread with its own descriptors (`no_thread_has_both_the_file_and_a_socket`). |

## 1. A copy of a sole voter's disk takes the number of the running original

`peers.rs:41, 96, 137`, `book.rs:24`, `search.rs:269-286`, `admission.rs:54`. Sure. It needs no fault.

1. A founds a cluster, and is its only gateway. Its disk has the ID D, and its process began at count s. The machine is imaged to make a second gateway.
2. The copy A' starts at a count above s, and `Peers::new` enters it in its own book as D's present process.
3. A' greets A. A's book has its own disk only at s, since a gateway never enters its own later promises. So A takes A' for its successor, and answers as usual.
4. A' finds that A's stamp is an old disk's, and **drops the answer** (`peers.rs:137`). Neither is told anything.
5. A' is the sole voter of its log, so it passes `vet_disk` and elects itself. A beats only to D, which is itself, so A' never hears it.
   After 0.4 s A' has A `Silent`, admits itself in A's place, and gives every shard a new log.

Two live processes now have one number, and **each is listed in its own plan**, so each resets the other's IDs. Rooms have two orders, and logs were replaced beside a live copy.
If A's seeds do not name A', that lasts for ever. If they do, A is told that *it* is old (find 2), erases its log and is expelled. The manual says that the copy exits after 2 s.
The test of copies has four gateways, and copies neither the leader's disk nor a sole voter's.

**Cure.** Treat a stamp with one's own disk ID and another run apart from the book, in questions and answers alike. A process that has not finished `vet_disk` then turns `OldDisk` itself. One that has finished answers `OldDisk`.
That needs the second half of the next cure too, or the copy never finds the leader.

## 2. A stale copy makes the sound original erase its log

`peers.rs:41, 96, 130`, `node/mod.rs:154`, `node/host.rs:120-124`. Sure of the mechanism. With three voters or more it depends on who asks first.

The journal says that whichever is behind takes a new ID. But `Book::learn` compares the speaker's *start*, and a copy that was taken during the original's run always starts later, however far behind it is.

1. Of two gateways, A votes and B watches. A's disk D is copied, and A then commits one more entry.
2. The copy A' starts. B tells it that it is old, and it takes a new ID. **Its book still has D as its own process**, since the book outlives the turn.
3. So A' looks for the voter D at its own address. It never reaches a leader, is never refused the number, and goes on serving with it.
4. A greets A', because a DNS name has it among the seeds. A' answers `OldDisk`. A obeys whoever says so, and erases the only current log.

The cluster then has no leader until `recover`, and every room begins again. In a larger cluster each copied voter can lose its log so, also when a leader sends its copy a plan. Images of most voters can leave no majority.

**Cure.** Answer `OldDisk` about one's own disk only as in the first cure. At `Turn::OldDisk`, take the former ID's entry out of the book.

## 3. An old disk passes for a current one once it has been started a few times

`disk.rs:107`, `node/host.rs:58`, `book.rs:24`. Sure.

Each start adds one to the count that votes and appends add to, even if nobody hears that process. A backup at count p, of a disk that others know at q, passes from its (q - p + 1)th start.

1. A, B and C vote. C leads, and commits an entry with A while B is cut off from C. B hears A's beats, and knows its count q = p + 1.
2. C dies, and A is restored to p. Its first start ends before an answer is acted on: the network is not up, or the start fails after `Control::start` (`crates/moorline/src/server/start.rs:90-102`).
3. Its second start has the count p + 2. B vouches for it, and they elect a leader that lacks the entry.

If the entry dropped a copy from a row, that copy is listed again without the messages confirmed since. Versions are also given out twice. The journal's limit does not cover this, since B knew and was there.
`deploy/moorline.service` restarts after 100 ms with no limit, so a failing start gains up to ten promises a second. `allow_log_reversion` then hides the loss from the leader.
To show it, start the restored disk a few dozen times behind a cut in `a_restored_disk_does_not_help_to_elect_a_voter_that_lacks_committed_entries`.

**Cure.** Count starts apart from promises. A new run is current if it began with *at least* the promises that are known, and with more starts. This changes the file's format and the stamp, which is cheapest before a release.

## 4. The control thread can end while the workers go on, and nobody tells them

`node/host.rs:102`, `thread.rs:89-99`, `mailbox.rs:126-136`. Sure. It takes a failed disk and one more event, or a panic on that thread.

1. A gateway's disk fails. It keeps serving, as the manual says.
2. The cluster is recovered, or the gateway is told `OldDisk`. The turn's write fails, and `Host::run` returns the error. With a frozen disk it waits there instead, and sends no beat.
3. `mail.failure` is read only while the start waits for a number. So the workers keep their last plan, `/readyz` stays 200, and the file's lock is released.

The gateway is now `Silent` for good. If it is removed or replaced it never hears so, and goes on sending resets as a listed process. The proof relies on "it shuts down as soon as it hears a plan without itself".

**Cure.** Have `Port::poll` give an expulsion once the thread has failed, and set the failure from a guard so that a panic does too. Better, go on as a watcher that cannot vote, without waiting for the write.

## 5. C2 lacks a case: a copied disk replaces an original that is only silent

`admission.rs:44-57`. Sure.

C2 lets a process end only by its shutdown, by the lock, or by an operator's word. But `Claim::Given` with a copy of the disk needs no `--id`, and replaces the holder once that has been `Silent`, which takes 0.4 s.
A fresh copy can cause that silence itself. The others take it for the successor and tell the original `OldDisk`, which sends no beat until Raft has shut down and its erasure is synced (`node/mod.rs:86-89`, `node/host.rs:102`).
With a sync of 0.4 s, the running gateway is replaced and expelled, and the copy stays.

`has_ended` also trusts the lock whenever disk and address are the same. redb documents that it opens **without a lock** where the filesystem has none (`StorageBackend`, level 3). So two hosts with such a shared volume and one `--advertise` replace each other while `Up`.

**Cure.** Where the lock proves nothing, replace only after the newcomer has waited `IN_USE_AFTER`, and the holder has been silent throughout. Name a restored or copied disk in C2 as an operator's word, and say in the manual that the directory needs working locks.

## 6. The proof about resets omits an issuer that is not yet admitted

`journal/numbers-and-leases.md`, steps 1 to 3, and `crates/moorline-core/src/partition/moves/mod.rs:287-293`. Sure of the gap. It needs two processes with one number.

Step 3 assumes that a name which P did not issue is an *earlier* process's. But a gateway with an `--id` or a remembered number serves from its start.
So Q starts with P's number and accepts a phone. The phone changes network, and a sibling forwards its packet to the plan's address for that number. P is listed, finds the slot dead, and sends a valid reset.
R1 protects P's phones from Q, and nothing protects Q's from P. That lasts 2 s with a leader, when Q's phones end anyway, and without limit if there is none.

**Cure.** State it as a limit. It cannot be closed while a gateway serves before its admission.

## 7. Two deaths lose confirmed messages if the third copy was slow just before

`crates/moorline-log/src/planner/placement.rs:130-137, 172-198`. Sure, and by design. The manual promises more.

C pauses for 0.4 s or is benched, and is dropped from {A, B, C} at once. A and B confirm messages while a recruit catches up. Both die and restart, and the log is replaced, while C lives.
Members are told. But the manual says that a log has three copies, that all have a message before it is heard, and that two deaths cost under a second.

**Cure.** Say that a silent or slow copy counts as one of the two faults until `shards_short` is 0.

## 8. Someone on the path can have one command served by two gateways

`transport/rpc.rs:104-109, 169-181, 200`. Sure. It works only while the command is open, which is 5 s.

The operator's question is served at G1, and its answer is held back. The same datagram is passed to G2, which answers with an authentic challenge under the same ID. The asker takes a challenge from any process,
and asks again with a new ID and G2's token. That is passed to G2, which serves it. So `init` can found two groups with one `ClusterId`, if the seeds' greetings are dropped too, and `remove` can reach another cluster with the same keyring.
A datagram that is merely recorded and sent later is never served, as promised.

**Cure.** Within one `ask`, take challenges from one process only. That stops the second serving. To stop the redirection too, put the cluster's ID in `Remove` and `Recover`.

## 9. Smaller finds

- **A gateway that knows a disk to be old says so only when it is asked** (`peers.rs:137`). `vet_disk` waits for voters alone. So two of three voters, restored together while the third is down, vouch for each other, and may elect before they have greeted a watcher that knows.
  The journal's limit, "all that knew are away", is too kind, and the manual's "the others notice" has no limit at all. Cure: greet every remembered member first, as a sole voter does.
- **An inquiry gives up by the new process's idle timeout** (`crates/moorline-core/src/cluster/moves/inquiry.rs:70`). Restart a gateway with 30 s in place of 300 s, while a holder of its names is cut off from it but not from the voters.
  It resets after 109 s names that may last 610 s. Cure: wait at least the longest `lease_s` among the holders, or add the assumption.
- **redb's writer shares the descriptor table** (`disk.rs:167`), which is the trap of `journal/disks.md`. On a frozen filesystem a killed gateway keeps its port, and a start blocks in `disk::open`. This costs only time.
- **Two recoveries at once share a range of versions one time in 256** (`state.rs:42`). A gateway that followed the loser then ignores the winner's plans and rows until those overtake. Cure: shut down on a turn between two such recoveries.

## What held

- **Leases and inquiries.** R1 to R7, C4 and C5 are in the code as stated. A plan always comes before its renewal, the pass changes before the view that follows a lapse, and an inquiry's rounds use a fresh plan.
- **Nonces.** A record's number is decided once, one partition reads all of a gateway's links, and a held record is taken back only if nothing was offered.
- **openraft's storage contract.** Writes are serialized and stop at the first failure. A vote is synced before the call returns, appends are readable at once and reported after the sync, and a purge is queued behind its snapshot.
  `save_committed` is absent, which its manual allows if reads wait for recovery. Ours do, since only a state that follows a `ReadIndex` is made known.
  Two things go beyond its manual: `founding` writes a vote, a purge and a snapshot by hand, and `allow_log_reversion` is on, which it advises against. The pinned version covers the first.
- **The log.** I found no way to lose, repeat or reorder a confirmed message, given one sequence of plans: in the epoch's fence, a recruit's readiness, a new leader's inherited tail, the intake's offsets, the feeds or a move's barrier.
  The same holds for the seats, the ledger's turns and history, and the change from one link to the next. I did not read `moorline-rooms`, the local groups or the detours.
