# shifts-3: a leaving gateway could not be told that a dead sibling was off the list

**Found by** a model that tested the operator's tools.

**How it showed.** It waited for a move's dead target, refused SIGHUP, held the new list up, and failed a minute later.

**Cause.** The gateway refused every reload after SIGTERM.

**Fix.** It reloads until it exits. The first fix still refused a list that lacked the leaver itself, [as any reload does](runbooks-2-reload-takes-a-list-without-the-gateway.md).
A list that has it cannot come into force once it has exited, so no one list ended both waits. A gateway that is leaving now takes such a list.

**Test.** `a_second_signal_that_drops_unread_messages_says_so` reloads between its two signals. `a_gateway_that_is_leaving_takes_a_list_that_lacks_it` failed before the second fix.

**Cost.** None.
