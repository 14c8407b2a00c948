# handshake-6: a resuming client accepts an expired server for ever

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** A client that dialled once a second was still served after the gateway's certificate had expired.

**Cause.** A resumed session verifies nothing, and brings a ticket with a new day.

| option | verdict |
|---|---|
| Only verify again after resuming | The ticket holds the old chain. Every phone would fail one dial when that expires, although the server has renewed it. |
| A session store of our own that verifies before it offers | rustls does not let the store or the verifier of a `from_rustls` configuration be read. |
| **Shorten the ticket's lifetime before rustls reads it** | Chosen. It works for every kind of client, and the dial after the expiry is simply a full one. |

**Fix.** `PeerChecks::shorten_ticket` ends a ticket before the first certificate of the chain ends. Those that had expired before the
handshake did not matter to the verifier, and are left out. A `with_verifier`, the platform's included, also judges a ticket's chain before that is
offered, since it may know of a revocation (`bug-turns-5-stale-ticket.md`). The verifier inside a `from_rustls` configuration cannot be reached for that,
so [such a client does not resume](handshake-6b-adopted-verifier.md).

**Tests.** `a_client_does_not_resume_past_the_end_of_the_chain_that_it_verified` and `a_resumed_server_must_still_pass_the_clients_verifier`
in the core's `tls/trust.rs`. Both failed before.

**Cost.** Resumption no longer spares a custom verifier's work; not measured. One that demands a stapled OCSP response gets only
full handshakes.
