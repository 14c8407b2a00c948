# deploys-2: a drain after a hand-over returned at once

**Found by** reading, and then shown by the test.

**How it showed.** A supervisor starts the new process and sends SIGTERM to the old one. The old one drains and exits, as any
server does. Its drain returned at once, so it exited while its tasks still had confirmed bytes to store, and before the
successor had its late publications and its amendment.

**Cause.** A drain waited for the endpoint's connections, and an old process has none from the commit on.

**Fix.** `Listener::drain` and `Server::drain` also wait until the process may exit, up to their deadline.

**Not chosen.** Having `wait_idle` wait too. It has no deadline, so a program that no longer accepts would hang in it.

**Test.** `a_drain_after_a_hand_over_waits_for_what_stayed_until_its_deadline`, in `moorline/src/tests/take_over_handles/endings.rs`.
