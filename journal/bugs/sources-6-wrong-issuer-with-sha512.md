# sources-6: a reload takes the wrong issuer of a leaf signed with ECDSA and SHA-512

**Found by** a model that checked the code against its sources.

**How it showed.** "reloaded", and every new phone failed with BadSignature. A sound chain signed with RSA-PSS and an unusual salt was
refused as damaged.

**Cause.** x509-parser checked the signatures. It knows neither SHA-512 for ECDSA nor P-521, and "unsupported" counted as signed.

**Fix.** `tls/chain.rs` checks with the algorithms that our own clients use, matched by their identifiers. Any other is still left to
clients, which now includes that salt, and SHA-1. Refusing those was rejected, since other stacks may know them.

**Test.** `the_wrong_issuer_is_refused_with_every_kind_of_signature` in the core's `tls/own_chain.rs`. It failed before.

**Cost.** None on a connection's path.
