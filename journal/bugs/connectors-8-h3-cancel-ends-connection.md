# On the h3 adapter, one cancelled response ended the connection (connectors-8)

**Found by** a model that tested the clients and connectors.

**How it showed.** A task whose `send_data` had failed called `finish`. The server closed with H3_INTERNAL_ERROR, and another download was cut: 5 of 5.

**Cause.** The failed frame stayed, and the adapter took the next frame for misuse.

**Fix.** An error discards what waits. Frames queue, so a send after a cancelled one is no error either.

**Test.** `a_cancelled_response_ends_no_other`, in `testbed/h3`.

**Cost.** One allocation for each stream that sends.
