# The README's advice to restart the judges left the cluster out

**Found by** a model that tested the membership fixes.

**How it showed.** Three of five were stopped and taken off the list. The other two were restarted in turn, as a known issue advised, and stayed out.

**Cause.** [SIGUSR2 had replaced the restart](stewards-3-recovery-restart-never-ends.md) as the operator's word, and the README had not followed. docs/operations.md did not name that signal.

**Fix.** Both now name SIGUSR2.

**Test.** None for the wording. `a_list_that_replaces_a_silent_majority_is_refused_until_the_operator_vouches_for_it` shows that the advice works.

**Cost.** None.
