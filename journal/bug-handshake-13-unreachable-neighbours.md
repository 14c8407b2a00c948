# handshake-13: handshakes from addresses that answer no ARP stall every phone

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** Initials from dead addresses on the gateway's own link held established phones for 1.6 s, and with stock buffers for 6 to 9 s.

**Cause.** Flights, Retries, refusals and resets left by the established socket. Each waited 3 s for ARP, charged to that socket, and
a full socket holds every flow's turn.

**Fix.** Whatever a server sends in an unfinished handshake, and every answer that needs no connection, leaves by the handshake socket,
which holds no turns. The connection marks its transmits. We first chose them by their long header, but the 1-RTT close that a drain
sends ahead was then overtaken by the close that hides its code. The test also showed a worker spinning while a full socket kept
newcomers waiting. It now sleeps.

**Left.** Good handshakes share the handshake socket's blockage. It cannot be replaced when full, as the siblings' is, since it must keep
its port and its place in the steering. Sending for proved addresses by the established socket would help those with a token, but a token
lasts a day, so it would open the first hole again. `answers_for_neighbours_that_are_gone_hold_up_no_other_handshake` is expected to fail.
A path challenge to a dead address still leaves by the established socket.

**Test.** `answers_for_neighbours_that_are_gone_hold_up_no_connection` in the core's `secrets/ration.rs`. It failed before. The script's
worst echo is now 19 ms (one run).

**Cost.** A flight is copied once more, and no longer leaves by AF_XDP or by another worker. Not measured.
