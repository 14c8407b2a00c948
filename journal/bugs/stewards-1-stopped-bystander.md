# stewards-1: a stopped gateway kept messages in doubt, and their gateways from exiting

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One of seven gateways was stopped. Later both keepers of a room were killed and restarted. The others never gave up what they had sent to those, and so outstayed SIGTERM until the seventh was started.

**Cause.** A replica does not know a log's keepers, so it waited for every listed gateway to say that it had no copy.

**Fix.** It does not wait for one that has been out since before the home was last known to serve (`departures.rs`). The answer to an attach shows that, and so does the answer to a `Ping`, which a way in use carries once after each departure.

| Option | Why not |
|---|---|
| Tell replicas who the keepers are | The list is stale just when it matters, after a hand-over that a cut has hidden. |
| Spare whoever was out when the message was sent | The log may have moved to that gateway while the word was still in a slow link. The message would be given up with nobody dead. |
| The same with a margin of time | Links were 11 s behind in seed 90019. |
| A `Ping` ahead of each way's first attach too | Built first. At the start of 50 gateways, one of them 300 times as slow, four dials failed. |

**Still open.** A gateway that has itself been out since it sent a message knows nothing of that time, and waits for all. So does one that a member has only just brought the message to.
No cure was built. One that stayed in could say that the stopped gateway never entered meanwhile, as in [heirs-2](heirs-2-orphan-is-distrusted.md). But in the test four of seven judges are away, so nobody stays in.
Only the judges' rolls could show it there, and the keepers' restarts lose two of those.

**Test.** `a_gateway_that_was_stopped_earlier_is_not_taken_for_a_keeper`, which failed before. `nor_is_it_by_a_gateway_that_was_out_while_the_keepers_died` is expected to fail: that gateway still waits after a minute, and no longer once the stopped one runs. Nothing shows the member that has just moved.

**Cost.** Two short frames on each link in use after a departure, of which one shares a probe's packet. Not timed.
