# Routes

## The problem

If Wi-Fi went silently dead while the cellular network worked, a connection timed out, 10 times of 10. Only a dial fell back to [the ferry](ferry.md), and it never came back.
Two mechanisms chose routes, both in the worker: the carrier's race, and `auto_rebind`'s probes. Neither could be told of a second network.

## What the prototype measured

`journal/prototypes/routes/paths.patch` in 67a860a7 ran real processes over emulated links of 20 and 50 ms. The *gap* is the longest time between deliveries of a 20 Hz stream.

| | Gap down, up (ms) | Cellular bytes/s on good Wi-Fi | False moves in 10 min at 5%, 10% loss | Moves when the gateway stalls |
|---|---|---|---|---|
| **A watch: ask both routes, and move if only the other answers** | 167, 137 | 280 | 0, 1 | 0 of 10 |
| The same, with the radio left asleep | 428, 399 | 20 | | |
| Two PTOs | 625, 613 | | 0, 2 | |
| Move without asking, with a changed server | 146, 115 | 260 | 4, 15 | 10 of 10 |
| Everything on both networks, standing in for multipath | 64, 64 | 7,180 | none | |

Multipath alone hides the failure, for 26 MB an hour, twice the gateway's packets, and state for each path in every record. The watch needs nothing of the server.

## Who chooses, and who carries

The connection chooses (`connection/routes/`). The worker opens a socket or a tunnel at the first datagram for it, and closes it when it is unused. That removed the carrier's race, its list
of servers that are on TCP, its wrapper round the datapath, and the worker's own probes.

**`auto_rebind`** is the last route: the same one from a new port, asked by the same probe through the same sockets. It keeps its late clock, a quarter of the idle timeout, since most silences are
outages. Taking it still replaces the worker's socket, because `local_addr()` has said so since 0.1.0. On a named network only that connection moves.

**Each connection has its own tunnel.** Shared ones needed the trust of "the latest dial", so one dial's bad verifier could break another's tunnel, and a search of all connections each second.

**Where a route's network lives.**

| | |
|---|---|
| A field in `Route`, as in the prototype | It breaks every `Route { remote, local }` of 0.1.0, and a gateway compares it for each packet. Android's handle needs 64 bits, so it no longer fits the padding. |
| An index into the client's list | `Route::network()` could not answer, and the list changes. |
| **Inside `local`, as a reserved multicast address** | Chosen, as [for a ferry's address](ferry-address.md). The price: such a client reads `last_hop().local`, and cannot `migrate` to an IPv6 source. |

**Metered networks.** The application marks the network and allows each connection. A watch does not imply it, since a match's connection may carry a download. A dial may use any network, or a phone
on dead Wi-Fi could not even log in.

## What the simulator found

`moorline-sim --ferry` now gives phones two networks, which die, work one way, lose an IP version or block UDP, beside its ferries' faults, moves and evacuations. 19 of the first 300 seeds failed.

| What happened | Cause | Cure |
|---|---|---|
| A phone moved, and was never answered again. | Each answered challenge costs the server one of our three spare IDs, and its retirements went by the dead route. One challenge in each silence, the prototype's rule, is not enough with eight routes. | A challenge carries new IDs (RFC 9000 9.1 allows it), and that reissue does not wait for the last one's retirements, up to 24. That departs from a SHOULD of 5.1.2. |
| A phone never returned. | It challenged four better routes at once, which took every ID at both ends. And a quiet server kept it searching, which cancelled the return. | Better routes get reachability probes, and only the best is challenged. A return is independent of a search. |
| A search ended by itself. | An answer by the other IP version counted as the route in use. | Compare the server's address too. |
| No search for 6 s. | An ACK that a stalled tunnel had held for 2 s timed the new route. | Only the route in use times it. |
| A dead tunnel was asked for 5 s, and one outlived its connection. | Only tunnels that had just been sent to were reviewed, all with one patience. | All are reviewed whenever the worker is awake, and one that is not in use gets 1 s. |
| A worker sent without end (1 seed in 1,500). | Those new IDs filled a small packet, whose response then never left. | Only a padded packet takes them, and only the newest. |
| A gap of 209 ms, in a scripted test. | The watch counted from the last packet, which was a lone ACK 43 ms after the last tick. | It counts from the last packet with more than an ACK. |

The planted bugs `metered-unasked` and `no-return` are caught at seed 0. `new-tunnel-untold` was no longer caught, since a phone now escapes by its other IP version, so two phones have a single route, and seed 48 catches it.
200 seeds did not miss the challenge's new IDs, so that is no planted bug. A scripted test was written for them instead: a route answers probes, and loses the answers to challenges for 24 s.
It failed, because a challenge every 250 ms had used up all reissues in the first seconds. A search's challenges now back off to 2 s, and every third brings IDs.

Two failures were the scenario's own: a gateway that has restarted can be handed live connections, and a quiet phone learns of a dead network only by its keep-alive.

A stalled server answers both routes at once, so a faster second network would win. An answer that is later than its route's known round trip therefore waits as long again, at most a PTO.

## Figures

`python3 testbed/routes` plays `moorline connect` processes in rooms of two, over emulated links. The cellular radio never sleeps there. No phone was used, and binding to a network is untested on Android and iOS.

On a quiet machine, three runs of 100 phones with dead Wi-Fi and a watch had a p99 gap of 170, 168 and 168 ms down, and 180, 180 and 181 ms up. The worst was 185 ms.
An idle phone sent nothing by cellular in 25 s. Ten phones made no move in five stalls of the gateway, or in a minute each at 5% loss.

| 8 phones, on a busy machine | The gap down, in ms: median, worst | Up |
|---|---|---|
| Dead Wi-Fi, with a watch of 65 ms | 169, 187 | 152, 194 |
| With none | 681, 722 | 619, 620 |
| Only the way up is dead | 65, 67 | 206, 254 |
| Dead Wi-Fi, and from IPv6 to IPv4 | 219, 220 | 152, 179 |
| UDP is blocked in mid-match on a 40 ms path, with a watch | 617, 623 | 548, 579 |
| With none | 818, 851 | 768, 821 |

With UDP blocked from the start, a new process had its room's welcome after 509 ms (535 at worst), or 767 (778) for a name with both IP versions.

In the simulator, 20 matches of 10 minutes had no false move at 5% loss, and 3 at 10%. With no watch they had none at either.
Of 200 deaths of Wi-Fi that had lost 0, 1 and 5% before, the p99 gap was 166, 198 and 237 ms: after a recent question the watch asks Wi-Fi alone first.

## What is left

- When the server also sends between ticks, the watch counts from that, so one stream's gap can be up to a tick longer.
- A change of IP version costs a third round trip, since a server validates a path from another of its addresses before it sends there.
- A gateway that stalls for 0.6 s has each phone that awaits an answer open a tunnel. The ferry's limits bound that.
- A client that has finished its handshake but not heard so has no spare ID, and may not migrate (RFC 9000 9).
- A server that sends no Version Negotiation is reached only on the next network, and never returned to.
