# A reset lay behind noise that the checker took to be gone

**The problem.** Seed 179943680863773 broke `P2 ignored reset` at 948968b8.

**Wrong guess.** The server had just seen a new address, and the resets came from both, so we suspected the table of tokens. A log of each read showed that the owner never read them.

**Cause.** The checker's. A reset cannot pass what is ahead of it in a socket, so behind noise its 50 ms run from its reading. The checker estimated when the
noise would be gone, at 2.45 s, as if the worker did nothing but read. Handshakes of 300 ms came between, and it was still reading that noise at 2.78 s. The resets came at about 2.68 s.

**Fix.** If a host reads noise while a true reset lies unread, that reset's time runs from its reading. With only that change, the seed passes at 948968b8.
