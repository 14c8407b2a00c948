# A move passed the target's admission

**Found by** a model that tested the guards against strangers.

**How it showed.** A gateway that requires client certificates served 15 of 15 clients with none, which a laxer sibling had let in.

**Cause.** Adopting checked the address, the secret and memory, but no policy.

**Fix.** The target checks the agreed protocol, verifies the chain against its own roots, and asks `admit`. **Still open:** a verifier of the application's own may block, and a connection keeps only the leaf that it has passed, so it is asked only whether a certificate is needed. A `from_rustls` configuration cannot be asked at all.

**Test.** `a_target_adopts_nobody_whose_dial_it_would_refuse`, which failed before.

**Its script** had 0 of 5 such clients served.

**Cost.** A chain is verified at each move, and a client whose certificate has expired since its handshake is drained. Not timed.
