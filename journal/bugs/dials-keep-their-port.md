# Dials kept a port whose flow had gone astray

**Found by** two reviews of 0.1.0.

**How it showed.** Behind a NAT balancer, a gateway was replaced and drained: 50 of 50 players were still out after 90 s. A `connect_any` that began a second before its
port mapping existed had no connection after 60 s. In both, a new `Client` connected at once.

**Cause.** A balancer or a NAT binds a flow to its first destination for as long as packets come, and the dials kept them coming. Only an established connection ever
tried another port.

**Fix** (`connection/routes/flow.rs`). For each server, a client counts its *misses*: a timeout, a drain's notice or refusal, and in a failover also a silence or the server's close.
Dials leave from a socket that is named by that count. A dial with no answer after 2.5 s also tries a second port, which is the client's own if it began on another.

| Not chosen | Why |
|---|---|
| Have the failover rebind the client | It moves every other connection, and behind such a balancer a move ends a connection. A program's own loop of `connect` would gain nothing. |
| A socket for each dial | A client with thousands of connections would have as many sockets. With the count, 50 failovers share one. |
| Send a reachability probe from the new port first, as a connection does | A draining gateway answers on the old port, so nothing would be suspected. A dial also has no ID to lose. |
| Try the second port after 250 ms, like any route | A gateway takes that Initial for another handshake, and it is the overloaded gateway that answers late. |
| Count a refusal for overload | A failover asks that gateway again on purpose, to keep a match together. |

**Where it does not apply.** With `auto_rebind(false)`, on a socket that the application supplied, and behind `ClientBuilder::link`, which another socket would bypass.

**Tests.** `faults/dead_flows.rs` has a balancer that never forgets a flow. All 50 failovers are back within 1 s of a drain or a shutdown, and within 3 s of a kill.
Its first test was an expected failure before. `a_failover_to_a_name_comes_back_from_a_new_port_…` has real sockets.

**On real processes**, once each on a busy machine: 50 of the C library's failovers behind an nftables DNAT rule were all back 537 ms after a SIGTERM, and 1,648 ms after a SIGKILL.
