# One loop, and its sockets

## The problem

The worker's loop lived in the library, on real sockets and the real clock. The simulator and two test harnesses each
imitated it, so no seed ever played the code that decides when to read, send or rest. The worst stalls were there.

## The seam

`Worker::step` does one stage (receive, send, handshakes, rest) against a `Datapath` and a `Clock`, and returns how long
its driver should wait. The policy moved unchanged, and the library's loopback tests passed with only their fault
injector ported.

| question | chosen | instead of |
|---|---|---|
| How much is a step? | One stage, so that a simulator can run another thread between the last turn and the sleep, where wake-ups get lost. It costs three more readings of the clock in a round. | A whole round. |
| Who knows what to wait for? | The loop lists its sockets' interests, so a broken socket's back-off is policy and can be simulated. | The datapath remembering which calls had failed. |
| Send buffers | Copied by the datapath: 6 ns for a message. | Lent, which would put AF_XDP's completions into the core. |
| How long have datagrams waited? | The time since the socket was last empty, which every datapath can say. | Kernel timestamps. |
| A client's former sockets | Named sockets of the same loop, each with its own send queue. | A thread and a channel for each. |
| `Link` | A datapath that wraps another. | A branch in every call of the loop. |

The move showed one more fault: what a blocked socket held was sent from its replacement after a rebind, which links the
two paths. It now stays with its own socket.

## Read before sending

The loop sent up to four outboxes for each batch that it read. With 125,000 quiet phones on a worker that all changed
network, the socket dropped ACKs, the drops drew probes, and the worker never came back. It now reads up to 16 batches
first, or for 10 ms if handlers are slow.

## No cycle for handshakes

[A pause of 3 ms](handshake-cost.md) while handshakes were most of the work saved a fifth of their CPU, made every visit
five times as long as on quiche, and ignored timers. It is gone, and no pause outlasts a deadline. Restart hints had
relied on it to be written in batches, so they now wait up to 4 ms between pauses.

`handshakes.toml` on loopback, 4 workers, two rounds on a machine so busy that the referee called most runs invalid:

| | p50 of the visit's echo, ms | µs a visit |
|---|---|---|
| c359ef6 | 2.46, 2.35 | 180, 184 |
| Without the cycle | 0.69, 0.64 | 203, 210 |
| quiche | 0.48, 0.42 | 325, 344 |

## Dead siblings

Envelopes for a dead host on the same link wait for ARP, charged to the socket that sent them. With stock buffers two
such hosts fill it, and the gateway's own phones stalled for 21 s in the fleet lab (`--stock dead_siblings`).

| option | verdict |
|---|---|
| One more socket, for all envelopes | The phones are safe, but dead siblings still cut off the live ones. |
| One for each sibling | 400 descriptors for each worker, or a table that workers share. |
| **One more socket, replaced when it is full** | Chosen. The kernel bounds what waits for each neighbour anyway. The slowest echo took 0.05 s. |

The price is that envelopes no longer come from the listening port.

## The port is the lock

An abstract Unix socket locked the address, and any user could take its name. A server already proves that the port is
free by binding it alone, so the lock only closed the gap between that socket and the reuseport group.

| option | verdict |
|---|---|
| A lock file | Its directory can be taken first too, and containers share a network but not files. |
| The TCP port of that number | It is often in use, by a web server. |
| Ignore a holder that is another user | Then a squatter removes the protection. |
| Keep the first socket, and set `SO_REUSEPORT` after the bind | socket(7) says to set it before. |
| **Bind the group, and then look in `/proc/net/udp` for other members** | Chosen. Of two that start together, the one that looks later sees the other. Both may refuse, and never both go on. |

That table proved to be [no snapshot](bugs/leads-5-sockets-come-and-go.md), and sock_diag is asked in its place.

## Pinning

Two gateways with a quota of two CPUs each pinned themselves to the same two of eight. The default is now to pin only
where there is a worker for every allowed CPU, and no lower quota. A mask that is narrower than the machine was
considered as a sign too, but two gateways can share that as well.

## What went wrong

Taking envelopes out of the outbox left their bytes counted, so a gateway that only forwarded came to think its outbox
full for good. The loopback test and the fleet lab passed. The simulator found it as soon as it ran this loop (a553e6a).
