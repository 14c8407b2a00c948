# routes-10: a tunnel with the UDP socket's port number was answered by UDP

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** With UDP blocked, 5 of 5 phones stood still for 8 to 11 s.

**Cause.** A route with no `local` covered any route with the same `remote`, and a stamp gives the player's.

**Fix.** A plain route never covers a stamped one.

**Test.** `a_tunnel_with_the_port_number_of_the_udp_socket_is_another_route`, which failed without the fix. The finder's script passed in one run, as did its control: the longest wait was 0.7 s.

**Cost.** One comparison, off the usual path. It was not timed.
