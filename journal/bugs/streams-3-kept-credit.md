# A stream stalled while datagrams flowed, against a `receive_limit` (streams-3)

**Found by** a model that tested the core's streams.

**How it showed.** A message of 40,000 bytes stopped 8,560 short for as long as 60 datagrams a second went on.

**Cause.** The sender kept 4,096 bytes of connection credit back for messages until nothing at all was in flight. The receiver returned no credit until all was used.

**Fix.** The credit is released once less than that is unacknowledged on streams. More than that would use it up within a round trip anyway.

**Rejected.** Releasing it when no stream byte is in flight, as the review proposed: slow ticks would then do what the datagrams did. Returning credit sooner at the
receiver helps only against Moorline, and not a message that needs nearly the whole limit.

**Test.** `a_long_message_gets_the_last_of_the_connections_credit_beside_datagrams_or_ticks`, in `moorline-core/tests/streams/shares.rs`, failed before.

**Cost.** One more sum for each change to a stream, not measured.
