# seats-13: `moorline room` exited with 0 although lines were never sent

**Found by** a model that tested sessions in Rust.

**How it showed.** Lines and a SIGTERM came together. Up to 22 of 50 runs exited with 0, and nobody heard the lines.

**Cause.** The signal cancelled a read, and tokio's reading thread kept what it had taken.

**Fix.** The thread only waits, and the task reads. Input that is left at the end is an error.

**Test.** `lines_that_a_signal_overtakes_are_heard_or_fail_the_command` in the program's `operations` tests.
