# heirs-1: keepers that were stopped while cut off lost phones' messages

**Found by** a model that tested the rooms' fixes, on real processes.

**How it showed.** Of five gateways, a room's two keepers are cut off, and a phone on a third sends a message. The operator restarts the two with SIGTERM. Each exited with 0, and the acknowledged message was in no order. Nobody was killed.

**Cause.** `Cluster::has_handed_over_logs` was true for a leaving gateway that had no view, whatever it held. So the copies went with the processes, their successors answered `Unknown`, and the message's gateway gave it up.

**Fix.** A leaver that is out owes its copies while any other process of its last view may be in doubt. The last gateways of a cluster that is shut down are out too, so each process is excused by its own word:

- It had said that it was leaving, and its link has gone. A leaver now dials every member, so that all have heard that.
- It answers `Parting`: it is out too, and none of its members' messages lacks an answer.
- It runs 0.2.0, which asks nothing, or the operator has taken it off the list.

**Sibling.** A keeper that was in again exited while the other was still away, although a gateway was asking it. It now stays until that one has no doubt.

| Option | Why not |
|---|---|
| Wait only for the log's readers | A gateway that exits need not have detached, and stays a missing reader in every later keeper's copy. Nor does a keeper know where a member has moved. |
| Excuse a leaver only on its goodbye | One lost packet would hold up the last gateways of an ordinary shutdown, and a library's `evacuate` for good. |
| Leave each log's last numbers to the successor | It needs a stored format, and a disk that stays. |

**Left.** `moorline gateway` gives up a minute after its deadline, names the logs and exits with 1. The messages are then lost, as after a kill of both keepers.
A gateway that was leaving when it was cut off is not waited for. [vigils-1](vigils-1-keeper-exits-as-an-outage-heals.md) and [vigils-2](vigils-2-rolling-restart-beside-a-cut.md) were two more holes.

**Tests.** `keepers_that_are_stopped_while_cut_off_lose_no_message_of_a_phone` lost 28 messages before. `tests/room_logs/exits.rs` has the sibling, and shutdowns one by one. `a_keeper_that_is_out_names_its_logs_unless_the_others_were_stopped_first` has the log and the status of real processes.

**Cost.** A gateway that is out because the others have crashed cannot tell that from a cut, and waits too if it has a copy. A leaver dials every sibling. The last gateways of a shutdown take up to a second longer. Not timed.
