# Sending by AF_XDP

## The problem

The kernel's UDP stack was 60% of a message's cost, and [no other way of calling it](socket-edge.md) was cheaper. A
[prototype](prototypes.md) for IPv4 and one next hop took a message on the virtual wire from 12.2 µs to 8.1 by sending
through AF_XDP, and to 7.3 by receiving that way too. It did not follow routes, freed frames before their completion,
and doubled the cost of bulk data.

## Decisions

**It wraps the UDP datapath.** The sockets stay, receive everything, hold the port, and take whatever a ring cannot. So
every doubt has one answer: use the socket. The core knows nothing of it but two counters.

**The kernel is asked, and not imitated.**

| way to route | why not |
|---|---|
| Mirror the tables and match prefixes | Rules, metrics, next-hop objects, blackholes and local addresses would all be written a second time. |
| Ask for each phone, and cache | A system call for each new address, which a flood chooses, and a cache miss for each packet. |
| **Cut the address space at every prefix of any route or rule, and ask once for each range** | Chosen. A packet costs a binary search over about ten ranges. It misses rules on the peer's port, and spreads nothing over a multipath route. |

A thread does the asking, on each notice and once a second, in at most 2% of a core. The replies are read by about 100
lines of our own: the crates for rtnetlink decode every attribute of a link, of which we need three.

**A stale neighbour gets one datagram by the socket.** The kernel checks a link address only when it sends there itself.
With every packet passing it by, a router that changed its address in silence would be lost for good.

**Bulk stays on the socket, and the datapath keeps the order.** The plan was a flag on each transmit, held by the
connection while a GSO batch is in flight. But the datapath can know more exactly: a peer that was sent a batch stays on
the socket until `SIOCOUTQ` says that the socket is empty. The socket in turn waits until the ring has been taken.
Up to three datagrams go as frames, which covers a handshake's flight.

**Always copy mode.** Zero-copy takes over the queue's receive side, which is safe only with a BPF program that passes
the other traffic on. Frames are still freed only by their completion, since some drivers send from our pages even so.

**A ring is given up after 20 ms without movement**, and not waited for. Closing a socket waits for an RCU grace period,
so the worker only marks it, and the thread replaces it.

**Workers share a queue under a lock if there are too few.** Sockets on one queue must share its completion ring anyway.

## Faults that were looked for

| fault | test in `moorline-cli/tests/xdp` |
|---|---|
| Completions that never come | A macvlan above a shaper at 8 bit/s holds every frame. Also a link that goes down, and a device that is deleted. |
| Every frame in flight, then silence | Bursts to 1,000 phones, with 512 frames. |
| A mode that binds and does not work | A queue that drops everything fails the frame that start-up sends. |
| A cached route | A silent change of the router's link address, a new default route, and a new rule. |
| Headers | Every length through a real stack, in both families. A unit test compares all 65,536 checksums with `etherparse`. |
| More queues than workers | 8 queues, 2 workers, 1,000 addresses. This kernel has no bonds, so a macvlan stands in for a stacked device. |
| Indices that wrap | A unit test plays the kernel, from just below 2^32. |

A fill ring that runs dry, and bad checksums or padding on the way in, are faults of receiving, which the kernel still does.
