# handshake-6, the rest: the verifier inside `ClientTls::from_rustls` was not asked about a resumed session

**Found by** the model that fixed [handshake-6](handshake-6-resumes-past-expiry.md).

**How it showed.** A server whose chain the verifier had come to refuse was resumed until that chain expired.

**Cause.** rustls verifies nothing when it resumes, and does not give out a configuration's verifier.

**Fix.** `from_rustls` turns resumption off, as the server's always has. `with_verifier` resumes and asks. `from_rustls_resuming` is the old behaviour by name,
since only an adopted configuration can have its own session store, clock or certificate resolver.

**Rejected.** Short tickets only narrow the gap. A full handshake beside each resumed one costs more than no resumption.

**Test.** `a_resumed_server_must_still_pass_the_verifier_of_an_adopted_configuration`, which failed before.

**Cost.** A full handshake for each dial of such a client. It also forgets which key exchange a server prefers, so one that needs a HelloRetryRequest needs it each time.
