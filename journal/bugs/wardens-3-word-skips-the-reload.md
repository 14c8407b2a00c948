# With a file missing, SIGUSR2 skipped its reload and vouched for the list in memory

**Found by** a model that tested the operator's tools.

**How it showed.** The key was missing for a moment. The new list was not read, and the word went to the old one, which the operator may have withdrawn.

**Cause.** Files that cannot be read again need no reload, and the test for that took a missing file for a pipe.

**Fix.** Only a file that exists can be a pipe. A missing one refuses the reload, and so the word.

**Test.** `a_reload_waits_for_no_pipe_and_the_operators_word_takes_no_missing_file_for_one`.

**Cost.** A successor whose file vanishes in a take-over now logs that, and keeps what it had read.
