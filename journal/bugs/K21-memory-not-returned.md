# K21: the gateway kept the memory that an overload took

**Found by.** Known from a load run, and repeated by a model.

**How it showed.** 1,198 of 1,204 MiB were resident 40 s after the phones had gone. In our test, 323 of 321 MiB after 20 s.

**Cause.** mimalloc gives memory back a second after it was freed, but looks for such memory only when more is freed. An idle
gateway frees none.

**Fix.** The gateway's control thread has it look every 2 s. The peak still passes the budget by the allocator's slack and the
connections' own state, as `docs/limits.md` says.

**Rejected, and wrong guesses.** We had blamed the length of the delay. Purging at once works too, but does so on the workers.

**Test.** `moorline-cli/tests/operations/resident_memory.rs`.

**Cost.** Memory that was given back must be faulted in again. The effect on p99.9 is not measured.
