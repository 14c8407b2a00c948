# handshake-11: a hostile handshake takes 326 KB, against the stated 250

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** 1,000 handshakes, each with 65,000 bytes of an unfinished ClientHello and 4,000 pieces beyond it, took 322 to 326 KB each.

**Cause.** rustls buffered the unfinished hello, and so did our transcript, each in a buffer that doubled past 64 KiB.

**Fix.** `tls/messages.rs` holds an unfinished message once, in no more than its length, and rustls gets it whole. The script now gives 149 KB.

A server that asks for certificates was worse, as the finder suspected: rustls keeps the hello, the parameters and the chain, each in several
copies. Messages of 60 KB made its session allocate 508 KB. A total of 64 KiB would still have been 290 KB, so there, and after a
HelloRetryRequest, all of a client's messages together may have 32 KiB.

**Tests.** `an_unfinished_client_hello_is_held_once` and `a_client_cannot_make_a_server_hold_several_messages_of_the_longest_kind` in the
core's `tls/costly_chains.rs`. Before, the sessions held 132 and 508 KB.

**Cost.** A client whose chain has more than about 30 KB is refused. CPU not measured.
