# Any program that made a client crashed under valgrind (connectors-7)

**Found by** a model that tested the clients and connectors.

**How it showed.** SIGSEGV at the first reading of the clock, 6 of 6 with two versions of valgrind.

**Cause.** rustix asks the kernel where the vDSO is, and under valgrind that address is not mapped.

**Fix.** Its feature `use-libc-auxv` has it ask the C library.

**Test.** `the_clock_is_found_through_the_c_library` checks only that the feature is on. The tests do not run valgrind.

**Cost.** None known.
