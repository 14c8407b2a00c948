# callers-5: a port that was blocked only outbound was not left

**Found by** a model that tested the clients. `ddf82da` does the same.

**How it showed.** The client's packets from one port were dropped. It took a new socket only after 41 s, when the gateway had given it up, and the connection ended as reset.

**Cause.** The gateway's probes still arrived every 1.5 s. Each ended the connection's silence, and told the worker that the socket was sound.

**Fix.** If a server is still heard when its ACK is a second overdue, the quarter of the idle timeout counts from the first unacknowledged packet. Against such a server, only an ACK on some connection
shows that the socket works. The rest is as before: the client moves only if another port is answered while its own probe is not.

**Rejected,** by reasoning. Asking for an ACK against every silent server is one rule less. But a connection that only listens gets no ACKs, and would be moved again and again beside one whose server is lost behind a balancer.

**Tests.** `a_client_leaves_a_port_that_is_blocked_only_outbound` failed before. `a_client_keeps_its_port_through_an_outage_of_its_uplink` and `a_port_that_works_for_one_server_is_not_left_for_another` guard the other side.
In the finder's script the connection now goes on after 8.5 s (one run).

**Cost.** One store for each ACK, and a comparison in a client's timers. Not measured. A client whose uplink is out for over a quarter of the idle timeout sends a reachability probe each second, as in any outage.
A client that only listens begins to count at its first PING, once the flow has paused or [a third of the idle timeout has passed](signals-3-listener-keeps-blocked-port.md). Probes' sockets close at the next ACK, and no longer at the next datagram.
