# adapters-3: a successor that hung in the hold stalled new reads for 10 s

**Found by** a model that tested [the wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

**How it showed.** A successor was stopped 650 ms after its start. The worst answer took 10.7 s.

**Cause.** The hold ended only with the attempt, which waits 10 s for each of the successor's answers.

**Fix.** A thread ends the hold after 2 s. The look in the pause still guards the commit.

**Test.** `a_successor_that_hangs_holds_readers_back_only_for_a_while` failed before. The finder's worst answer then took 2.4 s.

**Cost.** With `carry_over`, a thread for each attempt.
