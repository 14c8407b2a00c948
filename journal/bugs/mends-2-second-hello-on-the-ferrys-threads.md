# mends-2: after a HelloRetryRequest the resolver ran on the ferry's own threads again

**Found by** a model that tested the fix of [guards-3](guards-3-resolver-on-the-ferrys-threads.md).

**How it showed.** Strangers whose first key share was refused held a phone's echo for 2.5 s, against 43 ms without the retry.

**Cause.** The first fix moved only the answer to the first hello. I had taken that for the one place where rustls resolves and signs, which it does not document.

**Fix.** Every poll of the handshake runs on the pool, by turns, so it no longer matters which one is dear.

**Test.** `nor_do_second_hellos_after_a_hello_retry_request`, which failed without the fix.

**Cost.** Two changes of thread for each of a handshake's three or four steps. Not timed.
