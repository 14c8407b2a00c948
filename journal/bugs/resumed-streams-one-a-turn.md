# Resumed streams were offered one a turn

**The problem.** Seed 990004019 broke `P1 wake-up`. In a script with handshakes of 300 ms, 40 resumed streams and 1 ms for each offer, the last stream waited 8.5 s.

**Cause.** A turn offers streams until its time is up. Only a *short* turn offered each a piece in any case. Here the turns were far apart because the worker stalled, and none offered pieces.

**What failed.** The first two scripts passed without a fix: one resumed the streams only once, and one dialled only every 300 ms. It takes repeated rounds, and handshakes that always wait.

**Fix.** A turn that follows a stall, or is short, offers each stream with an event 48 more bytes even when its time is up. Doing so in every turn was rejected by reasoning: 128 costly streams would then always take 128 calls of their neighbours' time.

**Test.** `streams_that_are_resumed_together_are_all_offered_although_turns_are_far_apart`.
