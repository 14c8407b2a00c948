# Moving with few connection IDs

**Problem.** RFC 9000 9.5 wants an unused ID for each move, and none comes while the server is paused or cut off. An end with
none used to fall back on the ID in use, after 3 s or 1 s. That was the last departure from a MUST. A server's memory for each
phone was not to grow, and a quiet connection was to send nothing more.

Two tests measured each step. The fleet's fault test ran 260 times, 20 at once on 6 cores. `a_roaming_phone` is a phone on a
virtual clock that moves twice a second, loses 4% of its packets, and has its server paused for 2 s.

| Option | Outcome |
|---|---|
| Go back to an address whose ID was already used | Not built. That ID is retired by then, and a new socket has a new port. |
| More spares for everyone | Not built. Any number runs out in a long outage. quinn spends one on every move, so the server would have to hold more too, at 48 bytes each. |
| Two spares, and the last is kept until a scout is answered (`9319a07`) | Any number of moves in an outage survive. But the fleet's test lost a phone in 7 runs of 260, and 16 roaming phones of 6,000 died. Each of the four that were traced had moved again within about a round trip of spending its last ID. |
| Four spares, and three are kept back | 3 of 12,000 died. Now the server had run out. |
| And the client sends new IDs with its third unanswered move (`105df05`, kept) | 0 of 12,000, and 0 runs of 260. |

A scout is a packet of a reserved version. It carries none of the server's IDs, so it links nothing, and Version Negotiation
shows that the new address works. Only a client that offers room for eight IDs gets four spares. quinn offers five, and still
gets two: with none left it keeps its ID, which lets the server keep its own. The server's record of them went from 64 to 32 bits
an ID, so the connection is no larger.

The risk is smaller, and not gone. It takes three moves in a row that each leave an address before its first answer.

## What went wrong on the way

- After `network_changed` a client cannot hold its old address, so it falls silent while it scouts. A challenge of the old
  path then borrowed its last ID, and it never spoke again (seed 34202222). A probe no longer gets that ID.
- A server that had gone back to the old address used that address's ID for a third one, which the client had linked only with
  the second. The RFC's words allow that, and its purpose does not. The second's ID is now passed on.
- The first version of the roaming test did not tell the client its own address, so every challenge seemed to come by another
  path and cost an ID.

`rebind_silently` and a client's `move_to` kept the ID on purpose, for load tests. Removing them would have broken programs, so
they migrate unless `imitate_nat` is set.

## Late in an outage

A server need not answer scouts, so halfway to the idle timeout a waiting move spent an ID without an answer. From then on every
move did so at once. A phone that kept changing network after 15 s of silence spent them all, and stayed at a dead address
although its last one worked. Now a later move waits for half of the time that is left. With four spares the last goes after 26 s
of 30 at the earliest, and a move that then finds none ends the connection with NO_VIABLE_PATH, so that the phone can dial at once.

The first test passed with ten moves. Its client left the address to the system, and with no ID left it went on under the old one.
The fault shows only where the client stays on its old socket, as the library's does.

## A false source address

One packet with a false source makes a server migrate, and the amplification limit then silences it. Its challenge of the old path
draws the packet that brings it back, but was sent once. If that or its answer was lost, a download stood still until validation
timed out, 3 s or more, against a promise of progress. The challenge is now repeated, at least 500 ms apart, while the new route is
unanswered. A real NAT rebinding is answered sooner, and costs nothing more.

## Where a preferred address may lead

A client followed any `preferred_address`, loopback included (RFC 9000 21.5.6). It now follows only to an address that is no nearer
than the server's, in the order host, link, site, world. So a fleet with a public address cannot invite phones to private ones, which the
RFC leaves to us: a phone that declines is still served by forwarding. A server that follows its client needs no such rule, since the
kernel drops loopback sources that come from outside.

## On a narrow route

A route that drops full datagrams answers every probe, and so takes an ID ([dials-11](bugs/dials-11-new-ids-in-full-packets.md)). These are the longest waits of nine scripted outages.

| Option | New IDs may arrive | None arrives |
|---|---|---|
| As it was | 6.4 s | Not run |
| An ID's frame leaves without data once it has been lost twice | 2.1 s | Over 20 s |
| And the last ID waits 750 ms for a tunnel | 2.1 s | 1.9 s |
| **Only that wait** | Within P5's bound | The same |
| Such frames always leave alone | Not built. Every handshake and move would take one more packet. | |

The lone frames were withdrawn. They lost the roaming phone of seed 7177, and `a_limit_that_new_ids_keep_off_a_narrow_path_ends_the_connection` failed. Neither was traced.

## A tunnel borrows

A wait only moved the shortage: in [frames-3](bugs/frames-3-narrow-route-after-new-addresses.md) the IDs were gone before the route was found narrow. But RFC 9000 9.5 is there to keep an observer from linking two addresses,
and a tunnel's TLS hides the ID. Between the ferry and the gateway it shows, beside the player's address. So a tunnel with no ID of its own takes that of UDP on the same network to the same server, which links that address only with itself.
A dial's race has always shared its ID so.

Letting such a tunnel's first challenge skip the search's backoff was tried, and not kept. It cut 13 of 20 waits from 2.6 to 1.4 s, but six grew to 4.6 s and two scripted tests failed. That was not traced.

## What no rule can mend

A probe cannot tell a network that will last from one that is about to go, nor this server from another of the same name. Only a challenge can, and each address takes an ID (RFC 9000 9.5).
So with four spares, four strangers that answer first hide the server. A network must be tried within P5's 2 s, so four visits of that length use the IDs up.
Keeping the last from a network until it has outlasted its former visit would save a phone from visits of 1 s. It was not built: it would keep a phone off a network that works for a second at a time.

## Challenges by the other IP version

A server keeps challenging the address that a client has left, until the new one answers. Each response costs the client an ID, so it keeps its last ones back. But it knew that address for another only by its network or its socket's word,
and two tunnels, or a socket that does not say, differ only in the server's IP version. In `--ferry` seed 77310226 five such challenges came at once, and the phone then had no ID for the route that worked, for 15 s until the run ended.
Another IP version now counts as another address.

We first guessed that the ID of the response was still assigned to that route, and let the search take it. The seed still failed: a client retires that ID at once.
`challenges_by_the_ip_version_that_a_client_has_left_leave_it_an_id_to_go_back` failed without the fix. Other changes had altered the seed by then, so it proves nothing now.

## A slower backoff

For [what is left of dials-11](bugs/dials-11-server-has-no-id-for-the-tunnel.md), a search's challenges were let back off one or two steps later, or half as fast. `and_on_a_longer_path` still failed.
With the backoff capped at 250 or 500 ms it did too, and so did `nor_does_one_that_answers_probes_but_loses_the_answers_to_challenges`. So the backoff's pace is not its whole cause.
