# seats-11: a phone that was slowed dropped its connection

**Found by** a model that tested sessions in Rust.

**How it showed.** 60 KB in each of 30 rooms cost the connection after 5 s.

**Cause.** Each room had its own wait, but the rate is the connection's.

**Fix.** An answer in any room begins the wait again. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `a_phone_that_is_slowed_by_the_publishing_limit_keeps_its_connection` in the simulator's `resume/tests/redials.rs`, seen to fail before.
