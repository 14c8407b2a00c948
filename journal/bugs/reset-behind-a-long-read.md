# A reset waited for the long read after a stall

**The problem.** Seed 179942960300144 broke `P2 ignored reset`. One worker read the reset and mailed it to the owner, which was
inside a handshake's step of 600 ms. The rule excuses that step. But after a stall a worker reads its socket for up to 50 ms before it looks
at its mail, and noise had filled the socket. That alone is all the time that a reset has. 0.1.0 reads in the same way.

**Wrong guesses.** We first blamed the checker: the reset lay in a busy worker's socket while the owner began a later step. The times of the reads
refuted that. Nor was the connection's queue full.

| option | why not, or why |
|---|---|
| Excuse the long read too | The transport is at fault. |
| Read for less | The long read is what gives each peer one ACK after a stall. |
| Collect all mail between batches | Connections would be queued up to 50 ms before anything serves them, and overload control reads that wait. |
| **Between batches, take the mail up to the last reset** | Chosen. It keeps the mail's order, which matters: in the seed the connection itself was in the mail. With no reset it costs one lock for each full batch. |

**Test.** `a_reset_does_not_wait_for_the_long_read_after_its_owners_stall` and the seed both fail without the fix.
