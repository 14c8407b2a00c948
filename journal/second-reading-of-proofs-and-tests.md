# A second reading of the proofs, the changed tests and the newest code

A model that wrote none of it read these on the day the cluster with a list was deleted. **All of it was only read. That model built and ran nothing.**
Some of it was read before it had landed.

## Suspected bugs, worst first

| Where | Sequence | A cure |
|---|---|---|
| Wrong order, `shards/stripe/feed.rs` | A log closes while a room has a backlog. It had taken A, and not B. Settling A lets C out of the backlog into `to_submit`, and only then is B put there. The next log has C before B, even of one sender. | Send what a closed log had not taken first. |
| A needless reset, `ledger/lags.rs` | Equally slow readers on two gateways hold a publisher back. One gateway is killed, paused or cut off. Its report lapses after a second, but it stays a reader for 30 s, and no report counts as no lag. The other reader trails nobody real, and gets code 1. | Let only `is_full` lapse. |
| A stall, `shards/stripe/backlog.rs` | Dozens of publishers or closing connections leave a backlog behind one slow reader. Its commands count for the barrier, so no connection of that gateway moves. A join, leave or FIN in that room waits for all of it, at the reader's pace. | A join with nothing ahead of its own could pass. |
| Needless refusals, `schedule/activity.rs` | The speed is the phones' priced work over all busy time, links and logs included. So a worker refuses dials and moves once the mean price of an active phone in 500 ms is under 33 µs times its load, however few those are. A worker that is half busy with shards, and has 200 quiet phones, does. | Leave the links' time out. |
| The budget, `upkeep/census.rs` | Floors are spared and not reserved, so admitted phones that all fill theirs can pass the budget. Six networks still keep every newcomer out. | State both. |

The authors then wrote a fix and a test for each of the first two, an expected failure for the third, and a floor under the speed for the fourth. The fifth is left open.
The first two fixes were read, and look right. The second has the ledger ask every other gateway for its lag, so a room that is behind on N gateways costs its leader N × N items, ten times a second. Nobody has measured that.

No loss or stall was found in the thinned queue (`schedule/deferred.rs`), or in the refusal of backlog (`connection/backlog.rs`, `recovery/trickle.rs`).

## Proofs

Refuting one cure is no proof. A limit needs two runs that look alike to whoever must decide, under any design that keeps the stated promises.

**These do not hold.**

| Argument | A design that would do |
|---|---|
| dials-2 | The resets are alike, but the phone then dials that gateway. The handshake can name the gateway's incarnation. |
| known-29 | A helper process for the disk's writes. Or a successor starts on plain sockets, and takes the queues once they are free. |
| Resets beside a silent gateway | Its author names three. A fourth notes each move in the restart hints before it is sent, which needs no sync and covers all but a reboot. |
| An order that is carried to another cluster | The operator names the cluster in the signed order. |

**These hold in part.**

| Argument | What holds | What does not |
|---|---|---|
| known-27 | The wait for a held stream | That work of over a second must cost its connection. The old process lives on, and could pass that one later. |
| The slow room | A lone gateway, or a dead path | A cluster, whose other gateways know of the death and could tell the phone |
| A room whose last copy is silent | For logs in memory, which the manual states | For any design. Copies on disk would come back whole. |

**These hold.**

| Argument | Remarks |
|---|---|
| known-13, known-4, known-34, known-63, dials-10 | |
| relays-3 | Given that `rejoin` was released as a choice |
| known-6 in Firefox, pockets-1, pages-2 | Each is shown against aioquic. For pages-2 that is the missing stop, and the stall's cause is inferred. |
| known-22, known-23 | The browser's own log, and its crash. The second has little evidence. |
| partings-3, known-2 | |
| known-3 | For a gateway that never returns, or returns empty. The reason is that withheld ACKs stall the phone's other streams, since we already depart from `max_ack_delay`. Shared memory could narrow the loss from a killed process. |
| Restored voters | |
| known-54, known-55 | As an earlier reader found |
| Bytes that the application leaves end connections | Since any wait can deadlock a reader that reads its streams in order |
| Places cannot come out of the budget | Given that no budget may admit fewer phones than before |
| A copied disk | By a stronger run than its author's: a clone with the same address and machine ID, behind a cut, is a restart to any design. |

known-8 and pages-4 were accepted before, and their evidence was not read again. known-59 has no proof, as its author says.

## Changed tests

The tests' names were compared before and after the deletion, and each assertion that left a remaining file was listed. The ported tests' assertions and times were compared with their originals'.

**Looser with no need.** The simulator's packet checker excuses every packet with stream data from "processed once" and from its ACK's deadline, in any seed with a small budget. Only a refused packet needs that.

**Gone with no successor.**

- A member of a small room that spans gateways was reset early if it gave no credit. It now has 3 s, as in a hall.
- No test by name shows that a member whose message is lost is stopped only once its later ones have been read.
- The outside check no longer sees a leaked ledger, since `cluster_logs` counts something else. The simulator still does.
- The seeds that had once failed in the cluster's modes.

**Looser with a cause**, each because the new cluster promises less.

- Copies may die 6 s apart, where it was 2 s.
- A talking phone does not move on links that are over half its idle timeout behind.
- Two of the outside check's scenarios keep their disks. A wiped majority now needs `cluster recover`.
- The outside judge excuses any room for 7 s when three gateways are struck. For two it excuses none, which is stricter.
- The expected failure about half messages became a test that such a network's own newcomers are refused.

**The load tests' prices are accepted.** They follow from the prototype's timers, no bound changed, and the changed rates keep their tests' premises.
Where an ACK rides on the next message, an echo fell from 8.0 to 7.1 µs. So a test whose rate stayed plays about 11% less than the multiple in its name.

## Not read

- How the ported tests stage their faults, but for a few.
- The deleted tests of lists, judges and keepers, beyond their names.
- The changes to the tests of `moorline-control`, the program and AF_XDP, beyond their authors' notes and the removed assertions.
- The planted bugs, the fleet lab, `testbed/cluster/idle.py`, and whatever landed after this reading.
