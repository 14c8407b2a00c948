# After `rebind`, the old network's window and round trip stayed (sources-2)

**Found by** a model that read the code beside the RFCs and other sources.

**How it showed.** After a move from Wi-Fi to a slow cell, the client's own upload delayed its echoes by 2 s.

**Cause.** A client on the wildcard address cannot see that its address has changed, so every new socket looked like a change of port (RFC 9000 9.4).

**Fix.** A new socket is always a new path. The datagram size starts again at once, and the window and the round trip when the path is validated.

**Test.** `a_new_socket_starts_with_the_window_and_round_trip_of_a_new_path`, in `moorline-core/tests/faults/unanswered.rs`, failed before.

**Cost.** A `rebind` on the same network now costs a slow start. Not measured.
