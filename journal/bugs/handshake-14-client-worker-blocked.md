# handshake-14: on a client, one handshake stops the other connections

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** A dial to a server with a tangled chain held the client's other connection for 3.3 to 4.6 s. A `from_rustls` session
store that took 600 ms held it for as long.

**Cause.** The first is `bug-handshake-1-costly-chain.md`. For the second, rustls calls the store when it makes the ClientHello, and when it
reads a ServerHello or a ticket. Only the certificate's step went to the pool.

**Fix.** A session makes its ClientHello in its first step, and with `from_rustls` every step goes to the pool, tickets included.
Wrapping the store was not possible, since rustls does not give it out.

**Test.** `a_clients_own_session_store_is_called_only_on_the_pool` in the core's `secrets/ration.rs`. It failed before.

**Cost.** Three more trips to the pool for each `from_rustls` connection; not measured.
