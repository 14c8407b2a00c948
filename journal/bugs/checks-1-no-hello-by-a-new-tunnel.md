# A dial by TCP timed out on a tunnel that worked

**Found by** a model that made the outside check stricter, in `killed_behind_a_fault --handles`. 0.2.0 has it too. The older judge excused any failed dial for 7 s after any kill.

**How it showed.** A phone dialled while its gateway was paused for 4 s, and the balancer changed twice meanwhile. From 4.3 s on all worked, but the handshake timed out at 10 s.

**Cause.** A tunnel that a balancer has broken is found out by its next bytes, which get a RST. Those were the probe timeout's Initials, at 3 and at 7 s.
The phone dialled a new tunnel at once each time, and probed by it only with Handshake and 1-RTT packets, for which it had no keys. The next probe timeout was due at 15 s.

**Fix.** A new tunnel puts the Initials in flight back in the queue, as a race does for each route that it tries.

**Test.** `a_dial_sends_its_hello_by_each_new_tunnel`, which gave `HandshakeTimedOut` before. With real processes and a proxy that breaks the tunnel at 2 and 3.2 s,
the dial failed in 3 of 3 runs, and now succeeds at 4.2 s. With the pause alone it succeeds at 3.5 s, before and after.

**Cost.** One more ClientHello for each tunnel that is dialled again before the server has answered. Not measured.
