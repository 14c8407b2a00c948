# deploys-2: a drain after a hand-over returned at once

**Found by** reading, and then shown by the test.

**How it showed.** A supervisor starts the new process and sends SIGTERM to the old one. The old one drains and exits, as any
server does. Its drain returned at once, so it exited while its tasks still had confirmed bytes to store, and before the
successor had its late publications and its amendment.

**Cause.** A drain waited for the endpoint's connections, and an old process has none from the commit on.

**Fix.** `Listener::drain` and `Server::drain` also wait until the process may exit, up to their deadline. My first fix
waited through `Endpoint::shut_down` too, so the gateway's second signal no longer stopped it at once. That now ends the wait.

**Not chosen.** Having `wait_idle` wait too. It has no deadline, so a program that no longer accepts would hang in it.

**Tests.** `a_drain_after_a_hand_over_waits_for_what_stayed_until_its_deadline` and `or_until_the_endpoint_is_shut_down`, in `moorline/src/tests/take_over_handles/endings.rs`.
