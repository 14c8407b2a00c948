# A failover's unused dials spent the session ticket (clients-20)

**Fix.** A failover asks for tickets with RFC 9149's extension: four at first, and then one for each dial since the last that was answered. So a dead machine's phones
ask for one, as before, and no plain dial pays. The stock costs a server three more tickets of 3.5 µs once for each failover. `a_failover_still_resumes_after_a_tunnel` failed before.
Four unanswered dials in a row still spend them all. A server that may ask for certificates gives one, since each would hold the chain, and so does 0.1.0.

The first fix, 536d049, [was undone](mixes-3-probe-eats-dial-timeout.md): it did more harm than this bug. The rest of this file is about that.

**Found by** a model that tested failover.

**How it showed.** After two cuts of 1.5 s that the connection survived, the next gateway needed a full handshake: 8 of 8.

**Cause.** A server gives one ticket, rustls takes it out of the store when it writes a ClientHello, and the dial that a silence starts is lost in the tunnel.

**The fix that was undone.** While the silent connection lives, a dial first sends a reachability probe, during its random wait. TLS starts when that wait ends, with the ticket if the probe was answered.
If not, it starts without the session store, after two round trips at the earliest.

**Wrong guess.** We had argued that no fix exists: a tunnel and a dead machine look alike, so the first dial of each must be the same. They look alike only until another server is asked, and asking needs no ticket.

| Rejected | Why |
|---|---|
| Start TLS only when the first packet leaves | It saves the ticket only in a silence that ends within the random wait. |
| Put an unanswered dial's ticket back, or offer it several times | It has been on the wire, so that would link two dials (RFC 8446 C.4). |
| Offer no ticket while the old connection lives | Then no phone resumes when a machine dies, which is when it matters most. |
| More tickets | Every handshake pays, and a tunnel of 25 s makes about eight dials. |
| Get a new ticket when the tunnel ends | That is a handshake for each tunnel, to save part of one for each dead machine. |

**Its tests**, in `moorline-core/tests/faults/failover.rs`. `a_failover_still_resumes_after_a_tunnel` had been expected to fail, but could never have passed: its client had resumption off.
With it on, that test and `a_dead_servers_phone_resumes_after_tunnels_…` fail without the fix. The other failover tests also passed once with resumption on.
The finder's script passed three times, with 12 of 12 resumed.

**Its cost, as we saw it then.** 1,200 bytes and their answer for each such dial. A dial whose wait is shorter than a round trip starts that much later, and by 300 ms at most. If the probe or its answer is lost or later than that, or the
server answers none, that handshake is a full one. A ticket is still spent if the next server answers and the old one is then heard before the handshake ends.
