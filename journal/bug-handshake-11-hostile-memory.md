# handshake-11: a hostile handshake takes 326 KB, against the stated 250

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** 1,000 handshakes, each with 65,000 bytes of an unfinished ClientHello and 4,000 pieces beyond it, took 322 to 326 KB each.

**Cause.** rustls buffered the unfinished hello, and so did our transcript, each in a buffer that doubled past 64 KiB.

**Fix.** `tls/messages.rs` holds an unfinished message once, in no more than its length, and rustls gets it whole. The script now gives 149 KB.

**Test.** `an_unfinished_client_hello_is_held_once` in the core's `tls/costly_chains.rs`.

**Cost.** None expected, as there is one copy less; not measured.
