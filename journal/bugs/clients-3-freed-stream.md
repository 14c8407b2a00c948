# Freeing a finished stream lost what had been posted to it (clients-3, recorded-4)

**Found by** a model that tested the C interface. A model that reviewed the design inferred the same in Rust, and a model that checked a
record of requests showed it there.

**How it showed.** Post to a room, finish, free the stream or drop all handles: the other player got nothing, or one flight of it, in 19
or 20 of 20 runs. CLOSED and `delivery()` could still say OK.

**Cause.** The dropped reader sent STOP_SENDING at once, ahead of the data, and the gateway answered by giving up both halves.

**Fix.** A dropped reader's stop waits until the stream's finished sending half has been acknowledged, and in a close is never sent.
Meanwhile what arrives is discarded and earns credit, or an echo would never read on. An explicit `stop` still goes at once. The policy is
in the core, where the simulator plays it. [Data that nobody will read](../discarded-data.md) says when the wait ends early.

**Rejected.** Holding the stop for an unfinished sending half too: a program that only ever sends would never stop its peer.

**Wrong guess.** A group's member that has finished looked like any finished stream. Its stream learns of that only at its next send, which
14 of 8,000 seeds showed. The drop now asks the group.

**Tests.** `moorline-core/tests/faults/given_up.rs`, `moorline/tests/handles/dropped_readers.rs`, and the planted bug
`dropped-reader-stops-at-once`. The script gives 0 of 20.

**Cost.** Not measured. The peer learns of the drop later, and what it sends meanwhile is wasted.
