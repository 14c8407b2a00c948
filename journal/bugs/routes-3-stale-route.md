# routes-3: `route()` named the old network for good after a move

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** The new network dropped out for 2.1 s during its validation. Data then flowed, but 7 to 10 of 30 phones never had `path_changed`.

**Cause.** A client began another validation only if the server was silent at the first one's deadline.

**Fix.** A route in use that is unproved at the deadline is validated again: at once if the server is heard, and else when it is. Hurrying the challenges too was tried and undone: see [the design](../routes-by-evidence.md).

**Test.** `a_move_is_told_although_the_server_is_heard_before_any_challenge_gets_through`, which failed without the fix. The finder's script passed in one run, as did its control: 0 of 30 named the old network.

**Cost.** A path that drops every challenge gets about seven of them, and fresh IDs, every 3 s. It was not timed.
