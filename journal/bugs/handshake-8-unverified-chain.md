# handshake-8: `peer().certificates` gives certificates that nobody verified

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** A client put a self-signed "admins" authority behind its good leaf, and the server reported it where an application
looks for the issuer.

**Cause.** rustls gives the list as it was presented, and the rustdoc called it verified.

| option | verdict |
|---|---|
| Correct the rustdoc | Programs that believed it would stay open. |
| Keep each certificate whose key signed the one before | Anybody can make one with the true issuer's name and key, and sign it with "admins". |
| **Report webpki's path** | Chosen. Another verifier does not say which path it took, so there only the leaf is known to be good. |

**Fix.** `PeerChecks::verified_part`, for full and resumed sessions.

**Test.** `only_the_certificates_on_the_verified_path_are_reported` in the core's `tls/trust.rs`. It failed before.

**Cost.** rustls drops the path, so a chain with issuers is verified a second time; not measured. A lone leaf costs nothing. A program
that read issuers from `peer()` beside its own verifier must read them in that verifier.
