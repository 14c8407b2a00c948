# K37: a starved phone that kept moving ran out of connection IDs

**Found by** a model that repeated take-overs on a starved host: 47 streams never moved again. Another traced its script packet by packet.

**How it showed.** A phone that ran only every few seconds sent from an address that it had left until it timed out, or ended with NO_VIABLE_PATH.

**Causes.** It had run out of IDs, as we had guessed, but not by moving. It keeps three back for moves, and challenges took them.

| Cause | Fix |
|---|---|
| A server challenges the old address every 500 ms (RFC 9000 9.3.3). A starved phone finds several in its socket, and spent an ID on each answer. | It answers at an address that it has left only with an ID that it does not keep back. |
| A client that names its address, on a socket that does not report one, took every challenge of its own path for one of another. Each cost an ID, and the answer left from the default address. | A challenge with no local address is taken to have come at the address in use. |
| One packet answered the server's challenge of address B, and challenged it from C. The server set an ID aside for C, retired it as B's validation ended, and had none to follow with. Its retirements then went to B for ever. | The end of a validation leaves a route that is owed a response its ID. |

| Stuck or lost, in the script | Socket does not report its address | It does |
|---|---|---|
| Before | 19 of 6,000 | Not counted |
| The second fix alone, which changes nothing on the right | 1 of 6,000 | 5 of 6,000 |
| And the first | 1 of 6,000 | 0 of 30,000 |
| And the third | 0 of 12,000 | |

**On real sockets,** 2,000 phones each moved every 10 s, and their process was stopped for 3 s in every 3.1. The two builds ran side by side, once, on a busy host.
Before, 104 ended with NO_VIABLE_PATH, and 32 sightings of phones that had heard nothing for 20 s had one ID or none. After, none did either.
Both lost about as many to timeouts, 157 and 174, and the second 7 to resets. Their process lagged by up to 28 s there, and its sockets overflowed.
With 400 phones and 0.3 s to run, neither build lost any. The fleet lab was not run again.

**Wrong guess.** That the script's blind socket was only a fault of the script, as in [an earlier test](../scarce-ids.md#what-went-wrong-on-the-way). It is what a `Client` has without `source_addresses`.

**Tests.** Two in `moorline-core/tests/load/starved_phones.rs`. `challenges_take_none_of_the_ids_…` and `a_server_follows_with_its_last_id_…` in `conformance/scarce_ids.rs`. All four failed before.

**Cost.** A server that would have gone back to an old address may get no response from it. It does not need one: any newer packet from there brings it back.

**Left.** [Moves alone](K41-K45-spare-ids.md#k45-what-the-rfc-leaves-no-way-out-of) can still spend every ID.
