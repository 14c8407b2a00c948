# guards-4: a tunnel's TLS had no bound on chains

**Found by** a model that tested the product's guards and limits.

**How it showed.** Nine issuers of one name on the ferry's port cost a phone 5 to 9 s of CPU for each dial.

**Cause.** QUIC's handshake screens the Certificate message. A tunnel used the bare verifier.

**Fix.** The tunnel's verifier applies the same bound first. An adopted configuration does not give its verifier out, so with `from_rustls` the search is still unbounded. It then [holds up nothing else](routes-7-verifier-stops-tunnels.md).

**Test.** `a_ferrys_tangled_chain_is_refused_before_any_verifier_is_asked`. It failed without the fix, and the tester's script now passes. `so_is_it_with_a_rustls_configuration` is expected to fail.

**Cost.** One more parse of the chain for each tunnel. Not timed.
