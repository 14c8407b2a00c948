# frames-1: a phone whose radio woke late left a healthy gateway

**Found by** a model that tested the fixes of clients and closes. [dials-2](dials-2-short-suspend-parts-a-match.md)'s fix caused the form with two suspends.

**How it showed.** After a suspend of 29 s and 1.5 s with no network, 3 of 3 phones took their own expiry for the gateway's failure. So did those that slept for 20 and 18 s, with a moment without network between.

**Cause.** Only the absence was held against the idle timeout, and not the silence that followed it. A packet that had lain in the socket also hid the first absence.

**First fix, replaced.** A packet that had had no answer for half of the timeout stood in for the whole silence. The script still failed for 3 of 6, and a phone whose last ACK was lost had dials-2 again.

**Second cause.** The silence after waking had the next server dialled, and that candidate was taken up whatever had ended the connection.

**Fix.** A client notes when it was last in touch: when it read a packet on time, or sent one that has been acknowledged. Both the absence and the silence count from then.
An expiry that they explain also dismisses the candidate.

**Tests.** `so_does_a_listener_whose_radio_wakes_late` failed without it, and so did `a_reset_after_a_suspend_that_was_too_short_for_a_timeout_is_a_servers_failure` with an ACK owed.
The finder's script and its control each lost 0 of 6, in one run.

**What is left.** After a sleep of the whole timeout, a reset does not say whether the server expired the connection or lost it, and the phone goes back there:
`so_is_one_after_a_longer_suspend_if_the_server_did_fail`. Both servers hold nothing of the connection, so they send the same bytes.

**Cost.** If that server is dead, such a phone spends `dial_timeout` on it although the next had answered. Eight bytes for each of a client's connections.
