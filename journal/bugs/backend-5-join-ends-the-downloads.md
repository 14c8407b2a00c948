# backend-5: a join during many downloads failed all of them

**Found by** a model that built a studio's backend from the manual.

**How it showed.** 200 downloads had every stream, and all failed 5 s after a join.

**Cause.** The wait ran for a JOIN that had not left.

**Fix.** It begins when the room has a stream. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `a_join_that_waits_for_a_free_stream_costs_no_connection` in the simulator's `resume/tests/redials.rs`, seen to fail before.
