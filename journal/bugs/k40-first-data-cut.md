# A cut that took a quinn phone's first data cost its connection (K40, K44)

**Found by** the model that wrote [the audit](../audit.md), and shown again by one that recorded clients under faults.

**How it showed.** Only the Finished arrived before a cut of 1 to 4 s on loopback.

| 150 quinn phones, one run each | Lost | Waited over 2.2 s | Over 5 s | Longest |
|---|---|---|---|---|
| Before | 29 | | 57 | 27.6 s |
| An ACK of the Finished ahead of each HANDSHAKE_DONE | 0 | 71 | 5 | 5.5 s |
| And after a silence both wait for the phone's probe | 0 | 20 | 0 | 3.4 s |

**Cause.** quinn backs off on Handshake probes, and only a newly acknowledged packet ends that. HANDSHAKE_DONE does not. Its window
is full, so it sends nothing, and the server had no 1-RTT packet to acknowledge and no Handshake keys.

**Fix.** Just before it drops those keys, a server seals twelve ACKs of the Finished, each with its own number. While no 1-RTT packet has
come, one goes ahead of each repeat of HANDSHAKE_DONE. They are freed when that is acknowledged, and a take-over does not carry them.

A late ACK is a round trip as long as the cut, and put quinn's next probe 9/8 of that after its last. We had reckoned an eighth, until its counters showed that 1-RTT
packets ride with its Handshake probes. So after half a second of silence the server repeats neither until some datagram comes. That probe brings fresh 1-RTT packets to acknowledge.

**Rejected.** Keeping the keys (RFC 9001 4.9.2), and repeating one sealed packet (RFC 9000 12.3).

**No fix at our end (K44).** While quinn has data to send and its window is full, it sends nothing, not even an ACK, until its probe timeout. That doubles without bound, so it can come
as long after an outage as the outage lasted. Only an ACK of a packet that it has not yet seen acknowledged changes the timer, and in an outage we have received none.
Where its window is not full, [its bare ACK is now answered](k42-waits-taken-for-round-trips.md).

**Test.** `a_client_of_which_only_the_finished_has_come_gets_a_handshake_ack_ahead_of_handshake_done`, scripted. Its part on the silence was not run against the older code.

**Cost.** Twelve small seals for each handshake, and about 1 KB for a round trip. Not measured. These packets are not in a qlog. After such a cut, confirmation waits for the client's probe.
