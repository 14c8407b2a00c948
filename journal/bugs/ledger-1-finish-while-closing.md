# ledger-1: after a take-over, `finish` was Ok on a closing connection for a FIN that never left

**Found by** a model that checked a record of clients' requests against the promises. The fix that made streams' outcomes pass had caused it.

**How it showed.** In the successor, sends on an unfinished stream gave `NotOpen` and `finish` gave `Ok`, where the predecessor gave the close's error.

**Cause.** `Turn::writer` gives the connection's error for every stream of a closing connection, and the successor took that for a stream that had been finished.

**Fix.** The stream's own state decides. A member's stream also keeps saying `NotOpen` to `finish`, as it did before the take-over.

**Rejected.** A flag in the record would be missing from version 1.

**Test.** `a_stream_of_a_closing_connection_is_finished_only_if_it_was`, which failed before.

**Cost.** None.
