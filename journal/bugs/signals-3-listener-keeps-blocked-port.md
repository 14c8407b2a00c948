# signals-3: a client that only listens to a slow tick keeps a port that is blocked outbound

**Found by** a model that tested the fixes to signals, rebinds and deploys. It is what remains of [callers-5](callers-5-port-blocked-outbound.md).

**How it showed.** The server sent 64 bytes at an interval, and all that left the client's port was dropped.

| Interval | New socket after | The connection |
|---|---|---|
| 16, 50 and 100 ms | 11, 16 and 22 s | goes on |
| 200, 500 and 1,000 ms | 33 or 41 s | is reset, 6 of 6 |

With the port blocked both ways it went on after 9.8 s, and with a client that also sent, after 8.5 s.

**Cause,** by reading. The listener sends only ACKs. Each tick puts off its flow's deadline and its keep-alive, so nothing ack-eliciting leaves until the server's window is full, and it has no unacknowledged packet to count from.
The server's idle timer runs from the start of the block. In callers-5's test the server sends one byte and a FIN, so the flow pauses at once.

**Fix.** A client that gets an ack-eliciting packet, and has sent none for a third of the idle timeout, adds a PING to its ACK (RFC 9000 13.2.4). callers-5's rule counts from that packet.
It needs no state, so a take-over's record is unchanged. It applies without keep-alives too, and keeps no idle connection alive, since it only ever answers the server.

**Test.** `a_listener_to_a_slow_tick_leaves_a_port_that_is_blocked_only_outbound` failed before, and now covers ticks from 100 ms to 5 s. The finder's script was not run again.

**Cost.** A listener asks for one ACK in 10 s, which is what an idle phone's keep-alives do. Idle phones are unchanged, since their keep-alives come first. `a_listener_asks_for_no_more_acks_than_an_idle_client` counts both.
A listener whose uplink alone is out is now told of a silence, as a client that talks is, and so its failover can leave that server. Time not measured.
