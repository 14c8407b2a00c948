# watches-7: a close after a drain's confirmed a message and a FIN that never left

**Found by** a model that tested the library's interfaces. ddf82da has it too.

**How it showed.** A drain closed a quiet member's connection. Its task then published a result, finished the member and closed, and got `Ok`.
The phone got neither. 3 runs of 3.

**Cause.** `close` gave whatever had ended the connection, so the drain's verdict was taken for the answer to the later call. A plain stream
refuses a late `post`, `send` or `finish`, and a queued one spoils the verdict. A group can refuse nothing. `Turn::leave`, a handler's own close
and a `join` that was still queued at the end had the same gap. C has no groups, and a peer's close never gives `Ok`.

**Fix.** A drain's close notes whether a member's stream is left unfinished. If so, a later `close`, `abort` or `Turn::leave` makes the verdict
`delivered: false`: in the flush, in the queue, or on the handles after the end. A queued `join` spoils a verdict as a queued post does.

**Wrong guess.** Having the drain itself say `delivered: false` for every such member is shorter and leaves no gap. But it calls every drained room's
connection a loss, and `a_drain_resets_no_member_that_trails_its_group` asserts otherwise.

**Test.** `drained_members.rs`, in the core's `streams` and the library's `handles`.

**Cost.** A late close fails even if nothing was published meanwhile.

**What is left.** `Member::finish` does not tell its connection that it came too late, so with no close after it `on_closed` still says `delivered: true`.
A member whose peer has stopped its stream is not counted, since the stream has gone. Both need the group's roster, and both have [since been fixed](drain-confirms-a-member.md).
