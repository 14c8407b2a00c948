# guards-3: a slow certificate resolver stalled established tunnels

**Found by** a model that tested the product's guards and limits.

**How it showed.** 100 dials for an unknown name held a phone's echo for over 4 s.

**Cause.** The resolver and the signature ran on the threads that carry tunnels.

**Fix.** [Each step](mends-2-second-hello-on-the-ferrys-threads.md) of a handshake is taken on tokio's blocking threads, 32 at once and 4 for one address, in order. That holds with or without a slow hook, since a signature is slow too. Behind a proxy the address is not known yet, so only the first bound applies.

**Test.** `a_strangers_dials_that_wait_in_the_resolver_hold_up_no_tunnel_and_no_other_address`. It failed without the fix, and the tester's script now passes.

**Cost.** Two changes of thread for each handshake, not timed. With a resolver of 200 ms, one address gets 20 handshakes a second.
