# handsets-5: a ferry's restart ended in a storm of redials

**Found by** a model that tested the clients. [Dialling beside a tunnel](../routes-by-evidence.md#tunnels) caused it.

**How it showed.** 3,600 phones needed 10.6 s of a restarted ferry's one CPU for their signatures. 2,800 timed out, and 21,000 handshakes were wasted.

**Cause.** A phone dialled again after 2 and 4 s although its tunnel had connected. The ferry signed for each, and a handshake's last step then waited behind all the other signatures, past its deadline.

**Fix.** A phone whose tunnel has connected hangs up its other SYNs, dials once more after 3 s ([radios-3](radios-3-outage-in-a-tunnels-handshake.md)), and then every 10 s. At the ferry, answered handshakes have turns of their own. It signs nothing for a phone that has hung up, or with under a quarter of `handshake_timeout` left.

**Tests.** `a_phone_that_waits_at_a_busy_ferry_dials_once_more_after_three_seconds`, `a_handshake_that_has_been_signed_ends_ahead_of_those_that_wait_for_that` and `nothing_is_signed_for_a_phone_that_has_hung_up_while_it_waited`
failed without it. The last quarter has no test of its own. In two runs of the finder's script none was lost. The longest waits were 10.5 and 11.1 s, for 10.4 and 9.4 s of signatures. Its control passed.

**Cost.** A tunnel that connects and then hangs is replaced after 3 s and the next after 10, where it was 2 and 4. A ferry can run 64 steps at once in place of 32, and 8 for one address.

**What is left.** The ferry's half matters most. The same phones on a ferry of 0.2.0 still lost 1,193 and 1,144 of 3,600, so ferries should be upgraded first. 0.2.0's own phones were not run on that ferry.
