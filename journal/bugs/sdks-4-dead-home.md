# sdks-4: after an outage a session waited for its dead gateway

**Found by** a model that tested the clients in Chromium and C.

**How it showed.** Sessions were back 10 to 14 s after their signal.

**Cause.** They dropped a finished handshake to go back to their last gateway, whose dial had a long limit and no scouts.

**Fix.** Any gateway of a cluster is taken, and later dials have scouts. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `after_a_tunnel_in_which_their_gateway_has_died_phones_do_not_wait_for_it` in the simulator's `resume/tests/redials.rs`.
