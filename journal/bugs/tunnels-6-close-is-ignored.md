# tunnels-6: closing a session's old connection ended nothing

**Found by** a model that tested browsers, ferries and the C library.

**How it showed.** The gateway drained while the game did not poll. Its close was OK, and it was logged in again.

**Cause.** The guard for that race knew only failovers.

**Fix.** The close stops the dialling, and closes the connection that has taken the place.

**Test.** `closing_a_connection_that_has_been_replaced_since_the_last_poll_ends_the_session`, in the C library.
