# halts-1: after a take-over on the handles, a close confirms what a stopped member never got

**Found by** a model that tested the fixes to stopped streams.

**How it showed.** The peer stopped a member's stream while nothing was owed, and a take-over followed. The successor joined
again, published or finished, and closed with `delivered: true`. A random test gave 394 false closes of 894, and none without
take-overs.

**Cause.** The handles restored the member of any failed stream as one of no connection, so nothing told the close of what it was
given. The fix of late-3 had been tested only through `Turn::rejoin`.

**Fix.** A stopped stream's member is restored through `Turn::rejoin` too.

**Test.** `a_close_answers_for_a_member_that_was_stopped_before_the_take_over` failed before.

**Cost.** None.
