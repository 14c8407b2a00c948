# late-3: `close` said `Ok` for a stopped member's last messages

**Found by** a model that tested the latest fixes to streams, closes and take-overs, and by a seed.

**How it showed.** The peer stops a member. The server publishes, waits 200 ms, finishes the member and closes: `Ok`, 20 of 20.
Without the wait it is an error. The stream itself does fail with `Stopped`. `ddf82da` says `Ok` either way.

**Cause.** A group or a queue takes bytes or a FIN without asking the stream. If that had been stopped while it owed nothing, they were dropped, and nothing told the close.
Once the stream had gone, nothing knew why. The same held for a publication with no finish, `Turn::leave`, `ConnectionRef::finish`, and a member whose join or rejoin met the stop.

**Fix.** A connection remembers which streams were stopped while they owed nothing (`streams/stopped.rs`). Such a member keeps its subscription until that has something to lose,
and then the close claims nothing. The list keeps 16 streams, and takes any older one that has gone for stopped. It is appended to the take-over's record. After a record of
ddf82da's, every stream that has gone counts as stopped.

| Other ways | Why not |
|---|---|
| Any message for a stream that has failed spoils the close | Our own reset would too. |
| Mark the member's entry at our own reset | Each reset would search the connection's places, and `ConnectionRef::finish` has no entry. |
| `Member::finish` queues an operation | A close in the same turn ends before it, and a publication with no finish is missed. |

**Tests.** Four in `moorline-core/tests/streams/late_leaves.rs` failed before. The seeds' applications now go on with a member or with posts after the stream's end, and `P1 false confirmation`
holds a close to all that a member was published, finished or not. The planted bug is `close-forgets-stopped-stream`.

**Cost.** Two bytes in a record. `close` gives an error after any publication to a member that the peer had stopped. Past 16 such streams, or after ddf82da, it may also give
one for a finish after our own reset.
