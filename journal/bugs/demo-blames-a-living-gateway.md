# The demo blamed a living gateway for a phone that had died with another

**Found by** CI: `moorline demo` ended with "1 phones of living gateways timed out, which is more than the moves that were lost". One of 36 further runs on a busy machine did too.

**Wrong guesses.** That the source never gave up a lost move, and that a gateway which leaves takes its count with it. With tracing, three of 144 runs lost a move.
Each source gave up within 1.5 s, each count was read, and each run passed. None of the 144 failed, so the cause below comes from reading the code.

**Cause.** The phones take the gateway that last sent to a phone for its holder. A target can adopt a connection, answer, and be killed before its first packet to the phone
has left, or been read. That move is not lost, and the phone's timeout was put down to the source.

**Fix.** At a kill, a phone whose packets were going to the victim counts as the victim's, until any other gateway sends to it.

| Rejected | Why |
|---|---|
| Allow a batch of moves for each kill | It would excuse any eight phones. |
| Compare moves sent with moves adopted | A killed gateway's last counts cannot be read. |

**Also seen.** Such a phone gets no reset, since the source cannot know that the target did not pass the connection on. It waits for its idle timeout or its failover.
A source that leaves meanwhile goes on forwarding that phone's probes, so its exit took 23 s in place of 10.
