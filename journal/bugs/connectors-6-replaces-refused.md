# On the handles, a full queue refused the datagram that was to replace a stale one (connectors-6)

**Found by** a model that tested the clients and connectors, from another's lead.

**How it showed.** State 2 got `Full`, though it needed no room, and the server's last state was 1: 5 of 5.

**Cause.** The handles compared a datagram with the free room alone. Only the connection knew which keys waited.

**Fix.** While any keyed datagram waits, the connection publishes those keys and sizes at the end of its turn, and the handles count the
room of the one that would be replaced. Only the worker replaces, so up to 256 KiB may wait for it beyond the room.

**Rejected.** Passing every keyed datagram on: one whose predecessor had left would be dropped after an `Ok`.

**Test.** `a_full_queue_takes_a_datagram_that_replaces_one_in_it`.

**Cost.** One pass over the queue in each such turn. Not measured.
