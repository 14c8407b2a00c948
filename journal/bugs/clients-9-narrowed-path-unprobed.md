# A game that sent in every frame never found that its path had narrowed (clients-9)

**Found by** a model that tested the C interface.

**How it showed.** After the MTU fell to 1,280, a client with a large window stood still for 37 s, and lost its connection.

**Cause.** Every packet was too large, so nothing was acknowledged and no loss declared. Each frame put the probe timeout off, as RFC 9002 has it, until the window was full.

**Fix.** While packets are larger than 1,200 bytes, a probe goes ahead of them once in every two probe timeouts without an ACK, and at least every 750 ms.

**Rejected.** Counting the probe timeout from the oldest packet. It changes the backoff of every connection, and probes outside the window. This probe needs no timer, and stays within it.

**Test.** `a_game_that_sends_in_every_frame_finds_that_its_path_has_narrowed`, in `moorline-core/tests/faults/unanswered.rs`, failed before.

**Cost.** Not measured. A few small packets during an outage.
