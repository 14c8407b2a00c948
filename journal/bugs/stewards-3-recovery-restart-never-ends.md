# The recovery from a lost majority waited for itself

**Found by** a model that tested the operator's procedures.

**How it showed.** Two of three machines died. The survivor refused a list of itself, and its log said to restart it. It still ran 95 s after SIGTERM, and a second signal dropped 23 KB of acknowledged messages.

**Cause.** The only way to say that silent judges had stopped was a restart. A gateway does not exit before its rooms' messages are confirmed, and for that it must be in.

**Fix.** The word has a signal of its own, SIGUSR2, and a call, `vouch_for_list`. It lasts for one list and one change, so it cannot be forgotten in place, as a flag or a line in the list could.

A restart is no longer that word, unless no listed gateway is left to tell of the old judges. It had been given by accident too: a rolling deploy of a shorter list in a split gave two clusters.

Taking SIGTERM for the word was not built. An operator who sees that these gateways are the ones that are cut off, and stops them, would so found a second cluster.

**Test.** `a_gateway_that_has_lost_its_majority_confirms_its_messages_and_exits_on_the_operators_word`. `a_deploy_of_such_a_list_in_a_split_founds_no_second_cluster` gave two homes before.

**Cost.** After most judges have been stopped and removed at once, a rolling restart no longer brings the rest back. The log says what does.
