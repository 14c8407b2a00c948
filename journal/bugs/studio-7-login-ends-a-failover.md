# studio-7: the guide's login timeout ended a failover for good

**Found by** a model that tested the manual's programs as printed.

**How it showed.** 20 of 20 phones that were suspended before their login dialled no more.

**Cause.** A timeout had a bad token's code, and any code but 0 ends a failover.

**Fix.** Only a bad token has code 1. The manual's `play` returns the failover's error.

**Test.** `a_late_login_gets_code_0_and_a_bad_token_code_1`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
