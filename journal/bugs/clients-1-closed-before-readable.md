# In C, CLOSED came before READABLE (clients-1, clients-8)

**Found by** a model that tested the C interface.

**How it showed.** A server sent 21 bytes, was told that they were delivered, and closed. The manual's frame loop got CONNECTED,
STREAM_ACCEPTED and CLOSED, freed the connection, and had read nothing: 10 of 10 (clients-1). Under a failover the new connection's
CONNECTED overtook the old one's CLOSED whenever the old had another event waiting: 6 of 6 (clients-8).

**Cause.** Every handle had its own place in one queue of wake-ups, and nothing ordered a parent behind its children.

**Fix.** One invariant: a handle's last event comes after all those of its children. An ended connection asks its datagrams and each
of its streams before it says CLOSED. A failover is not asked until its latest connection has said CLOSED or was freed.

The worker tells the connection of its end a moment before it tells the streams, so that last look could find a stream still
waiting. All bytes are in their inboxes by then, so the C layer gives the streams the connection's error itself.

**Rejected.** Telling the streams first, in the bridge: a Rust reader would then get the connection's error while `close_reason`
still said `None`. Having a stream wake itself: [that once spun](../c-interface.md).

**Tests.** `closed_comes_after_every_event_of_the_connections_streams` and
`a_failovers_connections_follow_each_other_whole_and_its_end_comes_last_with_the_cause`, in `moorline-ffi`.

**Cost.** One pass over the table of handles when a connection ends. Not measured.
