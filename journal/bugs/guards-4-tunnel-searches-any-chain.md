# guards-4: a tunnel's TLS had no bound on chains

**Found by** a model that tested the product's guards and limits.

**How it showed.** Nine issuers of one name on the ferry's port cost a phone 5 to 9 s of CPU for each dial.

**Cause.** QUIC's handshake screens the Certificate message. A tunnel used the bare verifier.

**Fix.** The tunnel's verifier applies the same bound first. An adopted configuration does not give its verifier out, so a client with a `tcp_port` [now refuses one](../real-hosts.md#chain-files).

**Test.** `a_ferrys_tangled_chain_is_refused_before_any_verifier_is_asked`. It failed without the fix, and the tester's script now passes. `a_rustls_configuration_whose_verifier_cannot_be_screened_is_refused_beside_a_tcp_port` has the refusal.

**Cost.** One more parse of the chain for each tunnel. Not timed.
