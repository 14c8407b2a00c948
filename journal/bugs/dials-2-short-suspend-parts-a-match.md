# dials-2: a suspend of 15 to 30 s beside a restart parted a match

**Found by** a model that tested the clients and connectors. engine-4's fix caused it.

**How it showed.** 3 of 3 players who had been suspended for 18 s dialled the restarted gateway again, while their partners went to the second.

**Cause.** Half of the idle timeout counted as having overslept, so a true reset was taken for the phone's own expiry.

**Fix.** It takes the whole timeout, less three probe timeouts for the two ends' different views of the last packet. A phone that was away for longer still cannot tell the two apart.

**Test.** `a_reset_after_a_suspend_that_was_too_short_for_a_timeout_is_a_servers_failure` failed without it, at 18 s. The finder's script and its control passed one run each: all six players met on the second gateway.

**Cost.** None.
