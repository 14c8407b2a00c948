# The checker did not know that a lost datagram hastens a probe

**Found by** [a sweep](seeds-22-answered-close-lingers.md), and traced by a model. Seed 179952910020624 failed `P5 waste`. The transport was right.

**How it showed.** In an outage a server repeated 1,137 bytes 96 ms after its last packet, although its peer's ACK delay was 200 ms.

**Cause.** It was a true second probe timeout. A packet of 1,316 bytes had been lost, so a black hole was suspected, and a probe timeout then allows only 25 ms for the ACK delay.
The checker knows that rule, but followed only large packets with stream data. That one had only unreliable datagrams.

**Fix.** It follows those too, both when they are lost and when their arrival ends the suspicion.

**Tests.** The seed is in `failed_seeds.txt`. The planted bug `probe-resends-whole-flight` is still caught by this rule, at seed 18.
