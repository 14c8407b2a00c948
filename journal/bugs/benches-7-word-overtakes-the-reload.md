# SIGUSR2 could overtake a SIGHUP, and the word was lost

**Found by** a model that tested [that signal](stewards-3-recovery-restart-never-ends.md).

**How it showed.** About once in 65 tries the list stayed refused.

**Cause.** Two signals have no order. The word was given for the old list, and any later reload voided one that had yet to be taken.

**Fix.** SIGUSR2 reloads first, and gives no word if that is refused. The word outlasts a reload of the same list.

**Test.** `the_operators_word_outlasts_a_reload_of_the_same_list`, which failed before. On the real program, SIGUSR2 and then SIGHUP let the gateway in.

**Cost.** None.
