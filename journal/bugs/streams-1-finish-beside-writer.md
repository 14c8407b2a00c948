# `Turn::finish` went ahead of a writer's bytes (streams-1)

**Found by** a model that tested the core's streams.

**How it showed.** A handler gave a stream to a `StreamWriter`, and later called `Turn::finish`. Bytes that the writer had accepted
vanished, the reader got a clean FIN, and `delivered()` was `Ok`, in 30 of 30 runs.

**Cause.** The writer's bytes were still in the connection's queue, and the writer was not told of the FIN.

**Fix.** Only a stream's feed can finish it. `Turn::finish` gives `NotOpen`, as `Turn::send` always did. `ConnectionRef::finish` cannot
refuse, so it resets such a stream, as it does a group's.

**Rejected.** Sealing the writer and sending the FIN behind its last byte would have kept such programs working. But a send reserves and
queues in two steps, so that needs a lock in every send, or gives an error for bytes that then arrive.

**Tests.** `moorline-core/tests/faults/last_writes.rs`. The simulator's application now tries the turn first, with the planted bug
`turn-finishes-writers-stream`.

**Cost.** None at run time. A program that finished a writer's stream from its handler must call the writer's `finish`.
