# lines-5: the fallback from a refused ticket failed for a client chain of 16 to 32 KiB

**Found by** a model that tested the fixes to the clients. The fix of [edges-1](edges-1-renewed-client-certificate.md) had left it.

**How it showed.** With a chain of 18 KB, the full handshake after a refused ticket ended with CRYPTO_BUFFER_EXCEEDED.

**Cause.** The ticket holds the old chain, and both it and the new chain counted towards the 32 KiB of a client's messages.

**Fix.** The refused chain is taken off the count, once for each ClientHello. Starting the count again would excuse any padding too.

**Test.** `the_chain_in_a_refused_ticket_leaves_room_for_a_large_new_one`.

**Wrong guess.** I first took the count at the fallback for the whole fault. After a HelloRetryRequest, two ClientHellos with such a ticket pass the limit by themselves,
before the second is read. So large a chain now [gets no ticket](callers-2-large-tickets.md).

**Cost.** Whoever holds a real ticket with a refused chain can have up to twice as many bytes kept for a handshake. Not measured.
