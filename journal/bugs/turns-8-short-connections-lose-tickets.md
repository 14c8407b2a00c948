# turns-8: a `from_rustls` client whose connection is short loses its ticket

**Found by** a model that tested the fixes to admission and handshakes. The fix of handshake-14 had caused it.

**How it showed.** Phones that dialled on loopback, echoed two bytes and closed had 232 of 1,592 later handshakes in full, against none.

**Cause.** Tickets go to the application's store on the pool, which skipped the job of a connection that had ended.

**Fix.** A job that stores tickets is never skipped. A dial that comes before the store has the ticket is still a full one. Making it wait
was rejected, since the store may take longer than the handshake.

**Test.** `a_clients_own_session_store_is_called_only_on_the_pool` in the core's `secrets/ration.rs` now closes before the pool has run.
It failed so before.

**Cost.** None.
