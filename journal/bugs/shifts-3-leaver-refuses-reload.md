# shifts-3: a leaving gateway could not be told that a dead sibling was off the list

**Found by** a model that tested the operator's tools.

**How it showed.** It waited for a move's dead target, refused SIGHUP, held the new list up, and failed a minute later.

**Cause.** The gateway refused every reload after SIGTERM.

**Fix.** It reloads until it exits.

**Test.** `a_second_signal_that_drops_unread_messages_says_so` reloads between its two signals.

**Cost.** None.
