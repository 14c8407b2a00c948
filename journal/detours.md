# Whoever is in can be reached

Two gateways could both be in and not reach each other. Each was still the other's home for some rooms, and an inquiry needs every member. So one cut link failed a fifth
of all new rooms on every gateway (rooms-4), cost rooms in an evacuation (K26), and lost forwarded packets.

## Options

| option | outcome |
|---|---|
| Put one of the two out | Not built. It loses that gateway's members for a fault that need cost none. |
| Pass the inquiry through a third gateway | Not built. Logs, moves and forwarding would each need the same. |
| Send a stalled link's datagrams through each judge in turn | Not built. A paused or overloaded sibling stalls every link to it, so all its traffic would land on the judges. |
| **Probe, and relay datagrams where an echo has come** | Built. |

## The design

Two that are in share a judge that hears both. A sibling is *in doubt* when a link's bytes go unacknowledged, a dial lasts, or packets are forwarded to it.
It is then probed directly, and through one judge a round. A relayed echo begins a detour, and a direct one ends the doubt. The judge passes on signed datagrams and keeps no state.
The receiver presents them as from the sender's address, so QUIC sees one path. A probe is a new kind of beat, which 0.2.0 skips, so that release is never sent a detour.

Probes are as long as a link's handshake. A gateway that finds no way to a sibling pads its beats to that length too, until it is in with no such doubt. So one whose paths have all narrowed goes out, and stays out.

## What failed

- Probing each dial's sibling at every round buried the slow gateway of `a_slow_gateway_that_everybody_dials_at_once_gets_its_links_and_costs_no_member`.
  A wait now raises a doubt at every fourth look, and rounds slow from 100 to 400 ms as the list grows to 49.
- A judge's address came from the rolls, but one that is out is on none.
- Ending a link that stalls was not enough for judges-5: 8 of 100 members still heard nothing while the narrow gateway stayed in.

## Cost and limits

Nothing was timed. A detour adds a hop and 14 bytes, and gives up bundles. A gateway that forwards sends up to 16 probes of 1,232 bytes at each beat.
The whole cluster relays about 100 probes a round, or one for each gateway if that is more. So in a large cluster a link may end before its detour is found, and is dialled again.
Two gateways may still have two links, and groups still tell each other of cuts, which matters beside 0.2.0.

The simulator's wires pass probes through judges only if `has_detours` is set, so that scripted tests of a link that really ends keep their meaning.
