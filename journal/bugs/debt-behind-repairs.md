# A debt let a stream accept bytes that could not pass the repairs

**The problem.** Seed 5910796, one of 2,500 [with contention](../starvation-in-the-simulator.md), broke `P1 deadline` just after a burst of losses.

**Cause.** What a stream is owed may pass retransmissions. But this one had 6,000 bytes unsent, and bytes leave in order. So each piece that it accepted let
*earlier* bytes pass, and itself waited behind the rest, at a ninth of the path's rate.

**Fix.** Beside repairs, a stream with unsent bytes is owed nothing, and takes from the margin only what can pass together with them.

**What failed.** Paying it by letting those bytes pass. A download then used up all that may pass, and ticks beside its repairs waited 16 s.

**Test.** `a_stream_whose_bytes_wait_behind_repairs_accepts_no_more_although_it_is_owed_some` accepted 1,000 bytes without the fix.
