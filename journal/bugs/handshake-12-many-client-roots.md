# handshake-12: with 1,000 client roots, no client can connect

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** `build` succeeded, and every dial failed with DecodeError.

**Cause.** Every root's name went into the CertificateRequest, which passed the 64 KiB that a message may have.

**Fix.** Past 63 KiB no names are sent, which lets a client send any certificate. Sending some of them was rejected: a client that
chooses by name would hold back a good certificate. Siblings: `build` refuses a custom verifier with that many hints, and a chain of
its own past 64 KiB.

**Tests.** `clients_connect_when_the_names_of_the_roots_fit_no_message` in the core's `tls/trust.rs`, which failed before, and
`a_chain_that_no_client_would_read_is_refused` in `tls/own_chain.rs`.

**Cost.** With that many roots, a client that has several certificates gets no help in choosing.
