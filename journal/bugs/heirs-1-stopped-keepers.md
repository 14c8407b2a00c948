# heirs-1: keepers that are stopped while cut off lose phones' messages (open)

**Found by** a model that tested the rooms' fixes, on real processes.

**How it shows.** Of five gateways, a room's two keepers are cut off, and a phone on a third sends a message. The operator restarts the two with SIGTERM. Each exits with 0, and the acknowledged message is in no order. Nobody was killed.

**Cause.** `Cluster::has_handed_over_logs` is true for a leaving gateway that has no view, whatever it holds. `Ended::is_needed_in` also counts only keepers and askers that are in the view.
So the copies go with the processes. Their successors answer `Unknown`, and the message's gateway gives it up.

**Why it is open.** A keeper that is out cannot know whether anybody is in doubt. To wait whenever it has a copy would hold up the exit of nearly every gateway that is out, mostly for nothing.
No such change was tried.

**Proposed cure.** Either of:

- Count a lapsed or ended copy as owed until its canvass is over, with a view or without. `moorline gateway` then gives up a minute after its drain's deadline, and exits with 1.
  That makes the exit status honest, but saves the message only if the cut heals first. The last gateways of a cluster that is being shut down need an exception.
- Have the process leave each such log's senders' last numbers to its successor, which then answers the doubt. That delays no exit, but needs a stored format and a disk that stays.

**Test.** `keepers_that_are_stopped_while_cut_off_lose_no_message_of_a_phone` is expected to fail, and loses 28 messages. It passes if the two go on running, although both say that they may exit.
