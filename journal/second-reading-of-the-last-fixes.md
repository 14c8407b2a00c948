# A second reading of the last changes to 0.2.0's checks

A model that had written none of them read each change from 5215e6f2 on, and each claim that an open bug is a limit.

## Rules for an end with a receive rate

Both had been loosened with nobody's agreement, and both were **refused**.

| Rule | As it was loosened | As the reader wrote it again | Planted bug | Caught in 500 seeds, before and after |
|---|---|---|---|---|
| `P3 vanished` | It left such ends out. | Their missing datagrams must be among those that receivers counted as unread. | The drop is not counted. | 0 and 7 |
| `P1 wake-up` | A second for each stream that the connection ever had | That holds only while some stream is offered in every second. | Waiting bytes are offered 2 s late. | 1 and 9 |

3,000 seeds with rates, from 130000012 in steps of 13, pass the stricter rules.

## Other changes

| Change | Verdict |
|---|---|
| A drain's grace is timed by the worker's clock | Agreed. It still demands the whole second. |
| A test no longer demands that nothing is dropped at six and ten times the capacity | Agreed. That was a mechanism. Its bound on stalls is the same, and two expected failures now pass. |
| A quick audit may lack the take-overs' rules | Agreed. Every audit could before. |
| "Streams take turns" became "share fairly", and two rows of the limits changed words | Agreed. No bound changed. |
| `what_was_published_while_the_home_was_cut_off_arrives` no longer demands that no gateway gives anything up | Agreed, given [one copy of the log](a-lost-homes-messages.md). That is a choice, so the rest stays a known issue. |
| `P2 owed reset` forgets a request whose envelope met a full socket | Agreed. The next packet is owed one. |
| A room's last check of memory waits for a phone whose close was lost | Agreed. It waits only then, and for P2's 40 s. |
| Handshake keys may seal 2^22 packets | Agreed. RFC 9001 allows 2^23. |
| `moorline fleet` lets a lost move end in a reset, and remembers an orphan through a second kill | Agreed. Resets and timeouts share one cap. A target's long pause now ends those connections, which is a weaker promise. |
| `P5 late ACK` lets ACKs catch up slowly behind another stack's FIN | **Refused**, and reverted. The rule was right, and the change widened a departure from RFC 9000 13.2.1 for speed. |

## Limit or bug?

| Claim | Verdict |
|---|---|
| A start with an empty disk takes a retired secret on | A limit. It has the same inputs as a start that owes resets. |
| A reset waits for a handshake's step | A limit. |
| A failover leaves a server behind a sudden queue of over 4 s | A limit. A cut looks the same. |
| A sender that runs once a frame passes one shallow buffer a frame | A limit, for that buffer only. |
| A quiet phone behind a changed port, quinn after an outage, a loss after a slow handshake, and 30% loss | Limits, of RFC 9000 8 and RFC 9002 6.2. |
| A phone runs out of connection IDs | A limit, though their number is a choice. |
| A port lasts a round trip and a half | A limit of throughput. For a tick, only if it is late with no download beside it. |
| A take-over delays phones by over 150 ms | A limit only from the commit on. The freeze before it is a choice. |
| A client with a chain of over 8 KiB never resumes | **A choice.** A ticket need not hold the whole chain. |
| More finished streams are stopped than one packet can name | **A choice.** Several packets could each carry some stops, and acknowledge only those FINs. |
| Newcomers that are most of the list form a second cluster | **A choice.** They could be told that they join. The test that shows both sides of the boundary is agreed. |

The outside check's own new allowance, one reset for each move that the gateways count as lost, had another reader. It is agreed: the manual promises that reset, it counts only beside a long pause or a cut, and a run with one reset too many failed on it.
