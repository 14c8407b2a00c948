# handshake-2: failed handshakes keep their places, and everybody is refused

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** 18,000 clients offered a `max_ack_delay` of 16,383 ms and rejected the certificate. The idle gateway then refused
every phone for 43 s.

**Cause.** A failed handshake stays in the table for its closing period of three probe timeouts. Those include the client's stated
ACK delay, and a round trip that it can stretch by holding its ACK. `expire_handshake` did nothing to a connection that had ended.

| option | verdict |
|---|---|
| Leave the stated delay out | Not enough: an ACK held for 9 s gives a period of 81 s. |
| Take a failed handshake out of the table at once | Its repeated Initials would begin a second one, and it would still hold a connection's slot. |
| **Cap the probe timeout at the initial one, 1 s** | Chosen, for a server that is not established. |

**Fix.** That cap in `closing_period`, and `expire_handshake` ends the period. A sibling: `make_room` no longer counts a pause of our
own toward a handshake's 3 s (no test of its own).

**Tests.** `a_failed_handshake_gives_its_place_back_whatever_its_client_offers` and `failed_handshakes_make_way_as_abandoned_ones_do`
in the core's `faults/crowding.rs`. Both failed before.

**Cost.** On a path of more than 3 s, a client whose copy of the close is lost may time out instead of hearing why.
