# A dropped client answered its own close with a stateless reset (leads-4)

**Found by** a model that followed up leads.

**How it showed.** A client closed 400 connections to quinn with code 42 and was dropped. Up to 3% of them said "reset by peer".

**Cause.** A shutdown skips the closing period. quinn's answering close met no connection and drew a reset, which quinn lets replace the code.

**Fix.** For a second after it stops, a worker sends no reset for the connections that this ended (RFC 9000 10.2).

**Wrong guess.** At first it sent none at all. Seeds showed that a predecessor's connections are still owed theirs after a drain's deadline.

**Test.** `an_endpoint_that_has_just_shut_down_resets_no_answer_to_its_own_close` in `moorline-core/tests/faults/drained_transfers.rs`.

**Cost.** A peer that missed such a close learns of the end up to a second later.
