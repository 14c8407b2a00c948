# leads-9: a short broadcast took memory for each member

**Found by.** A model that followed up the other testers' leads.

**How it showed.** One message of 10 KB to 1,800 members counted as 18.5 MB, and newcomers were refused.

**Cause.** The finder saw that shared bytes were measured only among connections above the floor. But the memory was real too:
members share only full segments of a log, and each copied from its tail.

**Fix.** Members that are at the same place share one copy of a run of 2 KiB or more from the tail, and the overlap is measured
among all that may hold a chunk.

**Rejected, and wrong guesses.** Measuring alone would have found nothing shared.

**Test.** `a_short_broadcast_takes_memory_once_and_keeps_nobody_out` in `moorline-core/tests/streams/group_lag.rs`.

**Cost.** Under pressure the measurement reads more connections; not measured. Shorter messages are still copied, and counted.
