# A move passed the target's admission

**Found by** a model that tested the guards against strangers.

**How it showed.** A gateway that requires client certificates served 15 of 15 clients with none, which a laxer sibling had let in.

**Cause.** Adopting checked the address, the secret and memory, but no policy.

**Fix.** The target checks the agreed protocol, verifies the chain against its own roots, and asks `admit`. A verifier of the application's own may block, so it runs on the TLS pool.
The record waits for up to a second, and so does all that follows it from that gateway. A connection now keeps the issuers that its client offered to such a verifier.

Two simpler designs fail on paper. Refusing the first try and remembering the verdict closes a stopped listener's connections. Holding only the record lets a relayed packet begin a search, which refuses it.

**Still open:** rustls gives no way to ask a `from_rustls` configuration's verifier.

**Test.** `a_target_adopts_nobody_whose_dial_it_would_refuse` and `a_client_certificate_must_pass_the_targets_own_verifier`, which failed before, and `verifiers.rs`.

**Its script** had 0 of 5 such clients served.

**Cost.** A chain is verified at each move, and a client whose certificate has expired since its handshake is drained. Not timed.
A slow verifier delays that gateway's relayed packets too. The record has one more field, which 0.2.0 skips and does not write: its clients are drained once if their own verifier needs their issuers.
The second [includes the wait for the pool](pairs-2-verifier-waits-for-a-thread.md).
