# members-3: after an upgrade from ddf82da, a close confirms what a stopped member never got

**Found by** a model that tested [the fix of halts-1](halts-1-take-over-forgets-stopped-member.md).

**How it showed.** The peer stopped a member's stream while ddf82da served. This build took over, joined again, published or
finished, and closed with `delivered: true`, in 3 runs of 3.

**Cause.** Version 1 of the handles' record does not say how a sending half has ended, so the member was not known for stopped.

**Fix.** A member whose half has ended in an unknown way is restored as if it might have been stopped, and the core decides.

**Test.** `a_close_answers_for_a_member_that_was_stopped_before_the_take_over` now also speaks version 1, and failed there before.

**Cost.** By reading, after ddf82da the close can also fail for a member's stream that is still held and had ended otherwise, if
its group then says more.
