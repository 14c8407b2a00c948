# seating-4: rooms that were being left made the next ones `Full`

**Found by** a model that tested the fixes to seats and sessions.

**How it showed.** With default settings an app left 40 rooms and joined 40. 16 ended as `Full`.

**Cause.** The session counted a member until its END.

**Fix.** Only members that stay count. A join past the limit waits for the others' ends, so that the gateway's limit is kept too.

**Test.** `a_session_can_leave_all_of_its_rooms_and_join_as_many_at_once` in the simulator, and one of pages.

**Cost.** A session can hold twice `rooms_max` members.
