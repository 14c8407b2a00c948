# handshake-13: handshakes from addresses that answer no ARP stall every phone

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** Initials from dead addresses on the gateway's own link held established phones for 1.6 s, and with stock buffers for 6 to 9 s.

**Cause.** Flights, Retries, refusals and resets left by the established socket. Each waited 3 s for ARP, charged to that socket, and
a full socket holds every flow's turn.

**Fix.** Whatever a server sends in an unfinished handshake, and every answer that needs no connection, leaves by the handshake socket,
which holds no turns. The connection marks its transmits. We first chose them by their long header, but the 1-RTT close that a drain
sends ahead was then overtaken by the close that hides its code. The test also showed a worker spinning while a full socket kept
newcomers waiting. It now sleeps.

**Left at first.** Good handshakes shared the handshake socket's blockage. It cannot be replaced when full, as the siblings' is, since it must keep
its port and its place in the steering. Sending for proved addresses by the established socket would help those with a token, but a token
lasts a day, so it would open the first hole again.
A path challenge to a dead address still leaves by the established socket.

**Second fix.** While the handshake socket is full, the kernel is asked about each answer's next hop (`moorline-io/src/linux/neighbours.rs`). One that goes
by a router, or to a neighbour whose link address is known, cannot wait for ARP, and leaves by the established socket. A live client on the link is known,
since it has asked for our address. A quota of answers for the other socket was rejected, since the flood would use it up. That test now passes, and so
does `newcomers_get_in_while_answers_for_dead_neighbours_fill_the_handshake_socket` on the real kernel. Both failed without it. It costs one or two netlink
questions for each answer while the socket is full (not measured). Other systems, a server without steering, and routes into tunnels are as before. An answer
that is the first to find the socket full waits for its client's repeat.

**Test.** `answers_for_neighbours_that_are_gone_hold_up_no_connection` in the core's `secrets/ration.rs`. It failed before. The script's
worst echo is now 19 ms (one run).

**Cost.** A flight is copied once more, and no longer leaves by AF_XDP or by another worker. Not measured.
