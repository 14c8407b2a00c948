# A page with paused downloads got no close code

**Found** by a model that tested browsers. 4 of 4 pages that had left three downloads of 20 MB unread got "Connection lost" from a drain.

**Cause.** The downloads used up the connection's credit, and the close's capsule needs some.

**Fix.** A session's streams leave 64 bytes of another stack's credit for the capsule. A reason that does not fit is left out, as before. The record has the peer's own limit, so a session that 0.2.0 hands over with no credit left has none kept.

**Test.** `downloads_that_a_page_leaves_unread_leave_the_credit_for_a_close_code`. The finder's script and its control pass.

**Cost.** Those 64 bytes. Not timed.
