# specs-2: every tunnel panicked with `from_rustls` on our own provider

**Found by** a model that tested the product against its specifications.

**How it showed.** With UDP blocked, 12 of 12 dials timed out, with 169 panics.

**Cause.** A tunnel clones an adopted configuration, and the suites of `crypto_provider()` had no record ciphers.

**Fix.** They now have the tunnel's ciphers. Refusing the pair would have left such a phone without TCP.

**Test.** `a_rustls_configuration_on_our_own_provider_gets_a_tunnel`. It failed without the fix, and the tester's script now passes.

**Cost.** A program that calls `crypto_provider()` links those ciphers.
