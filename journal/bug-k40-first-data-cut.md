# A cut that took a quinn phone's first data cost its connection (K40, K44)

**Found by** the model that wrote [the audit](audit.md), and shown again by one that recorded clients under faults.

**How it showed.** Only the Finished arrived before a cut of 1 to 4 s on loopback.

| 150 quinn phones, one run each | Lost | Waited over 5 s | Longest |
|---|---|---|---|
| Before | 29 | 57 | 27.6 s |
| After | 0 | 6 | 5.5 s |

**Cause.** quinn backs off on Handshake probes, and only a newly acknowledged packet ends that. HANDSHAKE_DONE does not. Its window
is full, so it sends nothing, and the server had no 1-RTT packet to acknowledge and no Handshake keys.

**Fix.** Just before it drops those keys, a server seals twelve ACKs of the Finished, each with its own number. While no 1-RTT packet has
come, one goes ahead of each repeat of HANDSHAKE_DONE. They are freed when that is acknowledged, and a take-over does not carry them.

**Rejected.** Keeping the keys (RFC 9001 4.9.2), and repeating one sealed packet (RFC 9000 12.3).

**Still open.** The late ACK is a round-trip sample as long as the cut, so quinn's next probe comes an eighth of that later and it then
paces slowly. That leaves the waits over 5 s. It is K44 too: quinn sends nothing while its window is full, until its own probe timeout, and
no frame of a server's changes that. Neither has a test, since both need quinn's timers on a real clock.

**Test.** `a_client_of_which_only_the_finished_has_come_gets_a_handshake_ack_ahead_of_handshake_done`, scripted.

**Cost.** Twelve small seals for each handshake, and about 1 KB for a round trip. Not measured. These packets are not in a qlog.
