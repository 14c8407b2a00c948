# A move passed the target's admission

**Found by** a model that tested the guards against strangers.

**How it showed.** A gateway that requires client certificates served 15 of 15 clients with none, which a laxer sibling had let in.

**Cause.** Adopting checked the address, the secret and memory, but no policy.

**Fix.** The target checks the agreed protocol, verifies the chain against its own roots, and asks `admit`. A verifier of the application's own may block, so it runs on the TLS pool.
The record waits for up to a second, and so does all that follows it from that gateway. A connection now keeps the issuers that its client offered to such a verifier.

Two simpler designs fail on paper. Refusing the first try and remembering the verdict closes a stopped listener's connections. Holding only the record lets a relayed packet begin a search, which refuses it.

rustls has no call for the verifier within a `from_rustls` configuration, so the first fix left it out. The target now plays a handshake with that configuration in memory, as far as the client's Certificate,
which rustls judges before any proof of the key. Its resolver and key log are replaced. Refusing every such move would have drained all phones of the many servers that ask for no certificate.

**Test.** `a_target_adopts_nobody_whose_dial_it_would_refuse` and `a_client_certificate_must_pass_the_targets_own_verifier`, which failed before, and `verifiers.rs`. There, `a_verifier_within_a_rustls_configuration_judges_a_client_that_moves` had all ten kinds of client adopted before, and four are now refused.

**Its script** had 0 of 5 such clients served.

**Cost.** A chain is verified at each move, and a client whose certificate has expired since its handshake is drained. Not timed.
A slow verifier delays that gateway's relayed packets too. The record has one more field, which 0.2.0 skips and does not write: its clients are drained once if their own verifier needs their issuers.
With `from_rustls` the move of a client [with a certificate](benches-4-busy-pool-drains-moves.md) costs a key exchange on the pool. Not timed. The second at first [included the wait for the pool](pairs-2-verifier-waits-for-a-thread.md).
