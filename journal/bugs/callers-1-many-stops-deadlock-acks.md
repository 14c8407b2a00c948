# callers-1: two ends that stopped hundreds of readers acknowledged nothing more

**Found by** a model that tested the clients. [The fix of recloses-1](recloses-1-ack-without-stop.md) had caused it.

**How it showed.** Both ends stopped or dropped 254 readers just before an outage of 1 s. The connection then hung for good on a healthy path, 7 runs of 7.

**Cause.** Every ACK waited until all stops fitted ahead of it, and their number had no bound. With both ends in that state and both windows full, nothing was ever acknowledged or declared lost.

**Fix.** An ACK always fits in a full-size packet. At most 56 streams have data acknowledged on the strength of a stop. A packet for any further one is withheld until that stream's stop has been
acknowledged, and draws an ACK that carries the other stops. Streams whose data came behind a notice get their stops as room allows, and otherwise keep the notice, which is all that their data needed.

| Other ways | Why not |
|---|---|
| One bound for stops and notices | A close to more echoes than that would livelock again (closes-2). |
| Spread the stops over several packets | The one with the ACK could arrive alone. |
| Hide the withheld packets from ACKs | Each end would hide the packets that carry the other's stops. |

**Tests.** `two_ends_that_give_up_hundreds_of_readers_…`, in `moorline-core/tests/faults/given_up/many_stops.rs`, fails without the bound. One seed in 101 now opens, ticks on and stops all of its streams at once,
with the planted bug `stops-crowd-out-acks`. The finder's script recovered in 6 runs of 6, with a longest echo of 1.5 s.

**Cost.** Past 56 stops that await their ACK, packets with those streams' data are losses to the peer, also between two ends of this release. P1 and `P5 late ACK` now say so.
