# bounds-3: deploys kept a member on a slow path from being reset

**Found by** a model that tested the fixes of the seeds' faults.

**How it showed.** In a script, a member with a third of its room's rate was reset after 11 s, and not within a minute if its server was replaced every 4 s.

**Cause.** A successor knew the member's strikes, but not how much of its lag was its own, and excused it all. It also took the thaw for a stall, which
counts as a wait for us in 13 reviews, and each of those takes three strikes off.

**Fix.** Version 2 passes the member's own lag, after its own messages, where earlier readers ignore it. With version 1, strikes mean that it was just past
its bound. For 0.3 s after a thaw no member is inspected: its new lag is excused, and a blocked one's strikes stay.

**Wrong guess.** That the lag was the only cause. [An earlier attempt](seeds-7-readers-reset.md) counted all of it as the member's own. Our script also
failed at first because its server moved connections 100 times a second, and a member that has just moved is excused as if it had waited.

**Test.** `a_slow_member_that_comes_with_strikes_…`, and `a_member_on_a_slow_path_is_reset_although_its_server_is_replaced_every_second`. Both failed before.
The reset comes after 12 s with a deploy every 4 s, 17 with one a second, and 36 with two. With three, the test is expected to fail.

**Cost.** After a freeze, lag that grows later than 0.3 s is the member's own unless it is found waiting. That was 1.3 s.
