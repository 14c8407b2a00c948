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

With the hold on the socket, the datagram for a stale neighbour or the limit on a stall taken out, each one's test fails.
The second did not at first: a check that the handshake had started was still under way in the kernel. Looking into that
showed a real fault. The monitor rested for fifty times its *wall* time, so on a busy host it followed a change a second late.

## What it gains

`harbor.toml` on the virtual wire, 2 workers, plain release builds, the referee, and all busy time of the gateway's cores.
Runs of 5 to 8 s on a 32-vCPU EPYC guest that ran nothing else, whose host still took up to 0.18 of a core. This is c55b99e,
before the new scheduler and the cheaper turn.

| | phones | µs a message | p99, ms | within budget |
|---|---|---|---|---|
| c359ef6, the most that three searches held | 38,504; 29,303; 36,791 | 10.6, 12.9, 11.6 | 9.6, 7.0, 7.8 | |
| AF_XDP | 45,000 | 8.4 to 9.2 | 3.0 to 7.6 | 6 of 6 |
| AF_XDP | 52,909 | 8.1 | 47 | 0 of 1 |
| AF_XDP | 63,623 | 7.1, 7.2 | 77, 118 | 0 of 2 |

**So it held between 1.22 and 1.44 times the phones, and the target of 1.6 was missed.** The searches began too high, and
an overloaded ramp is so slow that they ran out of time before narrowing that. At 30,000 phones on a busy machine a message
cost 8.7 and 8.3 µs against 11.6 and 11.8.

At 40,000 phones the gateway's cores go to our own code (49%), the workers' system calls (20%), the wire's receiving
thread (13%) and idling (15%). The datapath's own code is 2%. The largest kernel functions, `__skb_defer_free_flush` and
`skb_set_owner_w`, are cache lines that the phones' cores hand back, which a real NIC would not do. What is left to win is
[our own time](cost-of-a-message.md).

| also run, on a busy machine unless marked | result |
|---|---|
| `bulk.toml`, 400 MB/s | 0.43 and 0.45 cores in the process, against 0.44 twice on sockets. The prototype had doubled it. |
| `broadcasts.toml`, 4 workers, on the quiet guest | **Not within budget**: p99 was 28, 23 and 18 ms, while the host took 0.26 to 0.47 cores. The cause was not traced. |
| `restart.toml`, 25,000 phones, on the quiet guest | Every promise was kept in three runs. An earlier run had two ticks over 1 s late, while the referee itself read up to 1.08 s late. |
| `flood.toml`, 15,000 phones, one run | Every promise was kept, at a p99 of 5.9 ms. |
| The fleet lab with `--xdp` | Forwarding, full packets, a kill, preferred addresses, dead siblings and a deploy all held. |

## What was tried and left

- **Borrowing addresses in place of copying them.** Four fifths of the route lookup's samples were on one unaligned copy of an
  `IpAddr`. Without it the datapath's share went from 2.0% to 2.0%: the wait had been for earlier stores to cold frames.
- **Receiving by AF_XDP.** The prototype was measured again, both ways against sending alone, at 45,000 phones: 8.00 against
  8.58 µs, 8.61 against 8.85, and 7.88 against 8.39. That is 3 to 7% with 2 workers, and it had been 1% with 4. It checks no
  checksum and has no IPv6. A real one needs two more privileges, a program on the device, a socket for each queue and
  worker, and a fill ring under a lock, and would open the port past the firewall. It was not built.

## A limit

The hold on the socket is each worker's own. A datagram that another worker sends for it, or that follows a move, can
overtake a GSO batch that still waits in a queue. On a device with several queues, UDP sockets can do the same.

## A reading against the kernel's documentation

An independent reader found two mismatches.

- **Queues that only receive.** Linux binds any queue below the larger of a device's two counts, and sends nothing by one
  beyond its send queues. With more workers than send queues, the proof timed out and the gateway refused to start. A
  veth with one queue to send and four to receive showed it. A timeout on any queue but the first now ends the search.
- **`NLM_F_DUMP_INTR` was ignored**, so a dump that raced with a change could miss a route until the notification of
  that change was read. Such a reading is now begun again. No test forces the flag.
