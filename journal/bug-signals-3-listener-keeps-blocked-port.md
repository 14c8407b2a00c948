# signals-3: a client that only listens to a slow tick keeps a port that is blocked outbound

**Found by** a model that tested the fixes to signals, rebinds and deploys. It is what remains of [callers-5](bug-callers-5-port-blocked-outbound.md).

**How it showed.** The server sent 64 bytes at an interval, and all that left the client's port was dropped.

| Interval | New socket after | The connection |
|---|---|---|
| 16, 50 and 100 ms | 11, 16 and 22 s | goes on |
| 200, 500 and 1,000 ms | 33 or 41 s | is reset, 6 of 6 |

With the port blocked both ways it went on after 9.8 s, and with a client that also sent, after 8.5 s.

**Cause,** by reading. The listener sends only ACKs. Each tick puts off its flow's deadline and its keep-alive, so nothing ack-eliciting leaves until the server's window is full, and it has no unacknowledged packet to count from.
The server's idle timer runs from the start of the block. In callers-5's test the server sends one byte and a FIN, so the flow pauses at once.

**Not fixed, and no fix was tried.** It was found too late to test a change to the transport.
One might be to add a PING to an ACK when nothing of the client's has been acknowledged for some part of the idle timeout (RFC 9000 13.2.4). callers-5's rule would then count from that packet.
It would cost every listener's server an ACK now and then, and has to be checked against quiet phones' packet counts and a take-over's record.

**Test.** `a_listener_to_a_slow_tick_leaves_a_port_that_is_blocked_only_outbound`, at 500 ms, is expected to fail. Its twin at 16 ms passes.
