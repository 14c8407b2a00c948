# routes-5: streams on TCP stood still for over 4 s after an outage

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** After outages of about 13 s echoes waited 2.2 to 4.6 s, and up to 2.8 s after a ferry's return.

**Cause.** A route had one tunnel, which was left to TCP's backoff for 5 or 10 s. Redials backed off to 3.2 s.

**Fix.** While an answer is owed, a fresh tunnel is dialled beside the old ones, as [the design](../routes-by-evidence.md) says. Redials back off to 1.6 s.

**Test.** `streams_on_tcp_move_within_two_seconds_of_the_return_of_their_network_or_ferry`, which failed without the fix. The finder's script passed in one run, as did its control: the longest of 55 waits was 1.4 s.

**Cost.** A SYN a second in an outage, and up to five sockets for a route. A paused gateway costs its ferry a handshake for each phone after 1 s, where it was 5. A dial by TCP alone that nothing answers ends with `HandshakeTimedOut`, as on UDP, and no longer as `Unreachable` after 5 s. It was not timed.
