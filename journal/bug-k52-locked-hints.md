# K52: a killed gateway on a frozen disk keeps its hints locked (open)

**Found.** It was known from [the frozen disk](disks.md#what-remains).

**Cause.** A thread that waits for a frozen disk cannot be killed, so its process keeps its files and their locks. A restart takes a locked
file for a live server's.

**Fix.** None was tried.

**Rejected.** Replaying locked files too: a live server in another network namespace may have the same address and name, and its phones
would get true resets.

**Test.** `hints_that_a_dead_server_still_has_locked_are_replayed` is expected to fail.
