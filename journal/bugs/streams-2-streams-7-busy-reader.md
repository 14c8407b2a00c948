# A stream that was resumed from every offer starved its connection (streams-2, streams-7)

**Found by** a model that tested the core's streams. A model that reviewed the design inferred the loss at the end, and the starving
outcomes and `on_streams_available`. Scripted tests showed all three.

**How it showed.** A handler took one message from each offer and called `resume_reading`, as the manual allows. While one stream
uploaded for 10 s, a question on a second waited 9.9 s, and a posted answer as long. Worse, if the busy stream took nothing when the
connection ended, its siblings' acknowledged bytes were never offered.

**Cause.** Three strict orders, each of which took for granted that its first class runs dry. `next_event` always began at the first
stream. A stream's bytes came before its own sending half's outcome. `dispatch` turned to datagrams' outcomes and to admission only when no
stream had an event.

**Fix.** Streams take turns behind a cursor, and `StreamsAvailable` has its turn where that wraps. An offer is followed by the same stream's
outcome. Each round of `dispatch` serves one event, one outcome and one waiting stream. The last offers needed no change of their own: each
pass now has eight turns for every stream.

**Rejected.** Telling a stream's outcome before its bytes is simpler, but an application that gives up on a stopped stream would then miss
the answer that came with the stop. Ignoring a `resume_reading` that took nothing was [rejected before](../feeds.md#resume_reading).

**Tests.** All six of `moorline-core/tests/streams/busy_readers.rs` failed before.

**Cost.** Not measured. The four cursors now take three bytes each, so `Connection` did not grow.
