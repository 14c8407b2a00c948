# handsets-1: a loss failed a handshake with a server's chain of over 32 KiB

**Found by** a model that tested the clients. 0.2.0 has it too.

**How it showed.** With a chain of 60 KB at 3% loss, 5% of dials ended with CRYPTO_BUFFER_EXCEEDED.

**Cause.** A client took 32 KiB beyond a gap, and a server sends its whole flight.

**Fix.** A client takes 128 KiB of Handshake data. A window at the sender would not help with other servers, or while the client's verifier has the session. A server's bound stays, since a client's messages may not pass 32 KiB in all.

**Test.** `a_loss_early_in_a_chain_of_60_kb_fails_no_dial` failed without it. The finder's script and its control each failed 0 of 200 dials, in one run.

**Cost.** A server can make a dial hold 96 KiB more. Clients of 0.2.0 keep the bug.
