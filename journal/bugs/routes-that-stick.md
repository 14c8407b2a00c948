# Searches and dials that stuck on a dead route

A second reader of [routes](../routes.md) played a scripted phone on three networks, each of which died, lost 30% or worked one way, with round trips from 20 to 260 ms. Meanwhile the list of networks,
the watch, the keys and the socket changed at random, and the server paused. After each spell one listed network worked, and every byte had to arrive within 8 s.
The ferry's seeds had not found these. None was released, and the tests are in `faults/routes.rs`.

| What happened | Cause | Cure |
|---|---|---|
| With a watch and a quiet server, a phone stayed on Wi-Fi that worked only downwards, though every challenge by the other network was answered. | The challenge's ACK came by Wi-Fi. That counted as hearing the server, which ended the search and forgot the answer. | A search ends only when nothing is overdue. It remembers its own first question as unacknowledged. |
| A working route was never challenged. | The first answer to a round of probes took the search's one challenge. The fastest route may lead to another server, as a name's other IP version can. | The routes that answer take turns. |
| A watch of 2 s made a gap of 2.2 s, where none makes 0.8. A very long one let the connection time out. | The watch's time replaced the wait for an ACK. | The earlier of the two counts. |
| After an outage in which a network came and went in the list, a phone had no ID to move with. | Each listing spent an ID on a blind challenge, down to the last, and the retirements could not get through. | A blind challenge follows the rule of other migrations: three IDs are kept while a retirement is unanswered. |
| After an ACK that was 4 s late, a dead route was kept for over 7 s. | A search waits for two PTOs, and that one sample had made each some 5 s. | Each is capped as recovery's probes are, at 1.5 s, or at twice the least round trip. |
| One lost Initial cost 2.5 s if the dial had a second, dead address. | The race idled on its last entrant until it might try a new port. | It goes round meanwhile, which makes that 1 s. The new port then waits for the end of that round. |
| A dial on two networks waited twice for its new port: 5.8 s. | The wait counted from the handshake's start, which each change of network resets. | It counts from the race's first try. |
| An answered dial timed out when its network was replaced in the list by one other. | "More than one entrant" stood for "somewhere else to go". | An entrant other than the route in use is enough. |
| A dial by TCP used the tunnel of the connection before it: the same ferry and gateway, under the old dial's trust. | A route names a tunnel by its connection's slot, and the next dial gets the slot that was freed last. | The carrier notes the connection's whole key. |
| A connection that was dialled on a metered hotspot moved to the cellular network without leave. | Being on one metered network opened all of them. | It opens only that one. |
| After `set_networks`, a `rebind` to one address left the connection unable to move (on real sockets; the test is the C library's). | Every network's socket was bound to that address. Only the other order of the calls was refused. | Both orders are refused. |

14 of 1,200 random runs stalled before the IDs were kept, and 3 after. With all cures 7 of 6,000 others stall, and none of 24,000 random dials fails.
In the stalls that were read, the list or the socket changes many times within one outage, and networks go just as they answer. That is the known issue of a phone that runs out of IDs. Keeping an unlisted network's ID for its return would cure them, but it may return with another address (RFC 9000 9.5).

A wrong guess: a graceful close seemed to stop the search. It was the long watch.

## What held

Eight C clients on real processes played for two minutes each against today's gateway, one with a preferred address, 0.1.0's, and 0.1.0's with take-overs by today's. Links died or blocked UDP, Wi-Fi changed its address,
ferries were killed, and gateways were paused and taken over, with key updates throughout. In 650 changes of route no connection ended and no byte was wrong, and descriptors stayed level.

A tunnel whose interface changes its address is given up only after 5 s, if that network stays listed and is the only route. One run had a gap of 5.7 s.
