# callers-2: a ticket that held a large chain failed the next handshake

**Found by** a model that tested the clients. [lines-5](lines-5-fallback-counts-the-chain-twice.md) had left the same fault with a HelloRetryRequest.

**How it showed.** A client with a chain of 18 KB dialled a server that had restarted with another secret, and got CRYPTO_BUFFER_EXCEEDED.

**Cause.** A ticket holds the chain, and counts towards the 32 KiB of a client's messages: once in each ClientHello, with the chain itself on top if the ticket does not open.

**Fix.** A server issues no ticket for a session of over 8 KiB. Three of those fit.

**Rejected.** Taking a ticket off the count after a HelloRetryRequest mends only tickets that open. One that does not cannot be told from padding, and a limit for each message would triple what a stranger can make us hold.

**What stays.** A large ticket that ddf82da issued can still fail one handshake, for a day after the upgrade. So can a small one, if the client's next chain is over about 14 KB.

**Tests.** `a_client_with_a_large_chain_connects_again_after_a_hello_retry_request` replaces the test that was expected to fail. It asks for a full handshake where that asked for a resumed one.
`the_chain_in_a_refused_ticket_…` now has an old chain of 7 KB and a new one of 26. The finder's script passes.
What stays has two tests that are expected to fail, and in both the next dial succeeds: `an_earlier_releases_large_ticket_fails_no_dial`, in which plain rustls issues a ticket of ddf82da's size,
and `a_ticket_that_does_not_open_leaves_room_for_a_chain_that_has_grown`. `a_client_with_a_large_chain_resumes` keeps the old demand, and is expected to fail too.

The first of those was deleted for 0.2.0: no release issues such a ticket.

**Memory.** A refused ticket's chain is [taken off the count](lines-5-fallback-counts-the-chain-twice.md). In 40 mixes of ticket, parameters, chain and HelloRetryRequest, a server's TLS session held at most 129 KB with a
ticket for a lone certificate, and 130 KB with one of 7 KB. With the limit on tickets lifted, as in ddf82da, a ticket of 25 KB and a chain of 30 made it 195 KB. Counting only 8 KiB of it would cost such a client a dial instead,
so it stays. No test shows it, since only ddf82da can issue such a ticket.

**The second fix.** I had rejected excusing a ticket that does not open, as padding. But the limit is so low because rustls holds parameters and chains four times, and it keeps a ticket
only in its transcript. So each ClientHello's ticket now comes off the count, up to the longest that we issue, in place of the refused chain. That gives a stranger what a holder of a 7 KB ticket had above.
It was not measured again. `a_ticket_that_does_not_open_leaves_room_for_a_chain_that_has_grown` now passes, also with 26 KB.

**Cost.** Clients with a chain of over 8 KiB make full handshakes.
