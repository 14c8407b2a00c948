# seating-5: a closed session with an unsent message replaces the next session (open)

**Found by** a model that tested the fixes to seats and sessions.

**How it showed.** As [chronicle-2](chronicle-2-closed-session-evicts.md), with one message published before the close.

**Cause.** The member must join to deliver it, and the last JOIN to arrive wins.

**Fix.** None yet. The phone cannot decide alone: a restarted app that joins, publishes and closes meets the same contest, and must be heard.
The log has to compare the times of the two calls of `join`. The attempt's low 32 bits could carry the milliseconds since that call, and still rise. The JOIN that follows a contest is fresh, so its age is true.
A seat would keep its call's time, and an older call would get END, replaced. That changes the log's rules.

**Test.** `a_closed_session_that_still_has_a_message_does_not_replace_its_successor` in the simulator, expected to fail.
