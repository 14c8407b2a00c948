# How a gateway learns a player's address from a ferry

## The problem

To a gateway a ferry is a NAT, so `admit`, bans, address tokens and the limit on resets all saw one address for all its players. The
prototype left that open. The address must be there for the first Initial, and must outlast forwarding, a move and a take-over.

## Options

These were compared by reading the code. Only the last was built.

| | Why not |
|---|---|
| A table at the gateway, from the ferry's port to the player | It must follow envelopes, moves and take-overs, and be swept. When the ferry uses a port again, an old connection gets another player's address, and the wrong one is banned. |
| A field in the connection | A waiting Initial and a misrouted packet have no connection at hand, so each queue would need the field too. |
| A third address in `Route` | It grows from 52 to 84 bytes in every connection and every transmit, five formats change, and programs that build a `Route` break. |
| **`remote` is the player, and `local` holds the ferry's socket beside our address** | Chosen. |

Each datagram from a ferry with a key ends in a stamp of 27 bytes: the player's address under an HMAC. The gateway takes it off before routing,
and keeps no state. Ten bytes of `local` hold the way back, under a multicast prefix that no datagram can arrive for. So envelopes, records, moves
and restart hints carry it unchanged. Two places look inside: the outbox, and the check that a move's target shares our address.

**The price.** There is room only for IPv4 between ferry and gateway, which are usually one machine. Players may have IPv6. An application that
reads `local` must call `last_hop()` first. 0.1.0 cannot answer such a route, so the key comes after the upgrade.

## Smaller choices

- The stamp is not an envelope. An envelope has a short header's form, so Initials would have reached the established sockets (Rule 5).
- A stamp that no key proves is taken off too, and the datagram is the ferry's own. A wrong key then costs the address, and not the players.
- The ferry passes only datagrams with QUIC's fixed bit, so no phone can send a stamp, an envelope or a link's datagram from inside the fleet.
- The key's file has its own first word. Neither it nor a keyring opens as the other, so the keyring is not handed to a ferry by mistake.
- Only `X-Forwarded-For` is read, from its end. A proxy that writes one of the two headers passes a player's own copy of the other.
