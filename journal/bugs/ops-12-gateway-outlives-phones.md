# ops-12: a gateway that a script had started outlived `phones`

**Found by** a model that tested the operator's tools.

**How it showed.** It still served 5 s after a normal exit.

**Cause.** Signals went to the child, and not to the process group that was made for it.

**Fix.** They go to the group. If `phones` itself gets SIGKILL, the kernel still ends only its child, so a script should `exec`.

**Test.** `a_gateway_that_a_script_starts_does_not_outlive_the_run`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
