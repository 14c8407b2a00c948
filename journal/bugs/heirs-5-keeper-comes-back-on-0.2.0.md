# heirs-5: a dead keeper that comes back on 0.2.0 never counts as restarted

**Found by** a model that tested the rooms' fixes. One keeper was killed and rolled back, and the other paused for 3 s. The speaker's gateway had not exited 70 s after SIGTERM. 7b5fbde3 does the same.

**Cause**, by reading. 0.2.0 skips the letter that asks what it holds, so the other keeper's copy stays undecided and answers no doubt.

**Open.** The commit "Find an orphan whole on the word of every gateway that could have gone on" also takes a copy for an orphan once its other keeper's next process runs the last release, and this test passes with it. It had no tester, and [was reverted](heirs-2-orphan-is-distrusted.md).
That part was not tried alone. It would end the wait by giving the messages up, since no orphan is believed beside 0.2.0.

**Test.** `a_dead_keeper_that_comes_back_on_the_last_release_is_not_waited_for` is expected to fail. For it, a gateway that poses as 0.2.0 now skips that letter too.
