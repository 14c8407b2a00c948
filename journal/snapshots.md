# A connection as bytes

**Problem.** A take-over needs each connection's state in another process, perhaps of another release. A field that is
forgotten shows only when a phone happens to depend on it at the moment of a deploy, which a test with real processes
rarely hits.

**Decision.** Each part lists its own fields once, in a `saved!` list beside its type. The macro destructures the whole
struct, so a new field does not compile until it is either saved or declared to start afresh. A record is its length
and then its fields in the list's order, with numbers as LEB128.

| Option | Outcome |
|---|---|
| serde's derive | Not built. The format would follow the structs, and a reordering would change it unnoticed. |
| A tag for each field | Not built. It adds a byte to each of a few hundred fields, most of one byte, to allow removals that a new version allows too. |
| Separate structs for the format | Not built. Every field would be written three times, and nothing would notice a forgotten one. |
| Times as ages | Not needed. Both processes read the machine's boot clock, and a record that is copied ahead stays right. |
| Holding Initials until handshakes end | The prototype reset 10 good handshakes with a hold of 50 ms. Half a ClientHello passes as its bytes, and the wait for a Finished as the expected message and the secrets. |

A handshake that rustls is in the middle of cannot pass: after a HelloRetryRequest, for a client's certificate, or in a hook.

Sizes in the scripted test: 2.3 KB with half a post-quantum ClientHello, 3.3 KB while the server's flight is
unacknowledged, 1.3 KB once confirmed, and up to 98 KB in a lossy transfer both ways, nearly all of it stream bytes.

## How it is known to be complete

`Partition::reload_all` replaces every connection with what its record loads as. A scripted test does that every
millisecond from the first Initial on, through loss, duplication, reordering and a rebinding. A third of the simulator's seeds do it 3 or 40
times, within 200 ms of a call or a fault, under all the usual rules. The first 20,000 seeds with it passed.

## Take-overs in virtual time

`tests/faults/take_over/` runs the core's steps in the library's order, between processes of one to three workers. Up to 12
phones send to an echo whose answers depend on its saved state, and to a room in which one member lags, with 2% loss,
moves, rotation, key updates and new handshakes. Either process is killed, or paused for 40 or 700 ms, at each step in turn, and the
survivor then hands over again. Every byte and message is checked, and no packet number may appear twice. After a crash every
phone must get a reset. `TAKE_OVER_SEEDS` sets the number of seeds.

To see that it can fail, the driver was made to skip the freeze's copy, to let the old process go on after the commit, and to
drop the groups' records. The third passed at first, since no member was ever behind at a freeze. That is why one lags.
