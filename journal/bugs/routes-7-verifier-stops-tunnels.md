# routes-7: one dial's verifier stopped all of a client's tunnels

**Found by** a model that tested routes and the ferry.

**How it showed.** Established connections on TCP stood still for as long as another dial's verifier took.

**Cause.** One thread ran both the handshakes and the open tunnels.

**Fix.** Each step of a handshake runs on the same kind of pool as QUIC's, whatever the verifier, since a chain can make even the built-in one slow.

**Test.** `a_dial_that_waits_in_the_verifier_holds_up_no_other_tunnel_of_its_phone`. It failed without the fix, and the tester's script now passes.

**Cost.** One more thread until 10 s after a dial, and two changes of thread for each step. Not timed.
