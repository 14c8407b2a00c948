# tallies-3: after a cut of two minutes a gateway gave up acknowledged messages

**Found by** a model that tested the cluster from outside, and by one that read the code for known-2.

**How it showed.** A gateway that kept no copy was cut off for 125 s. A listener elsewhere then heard a sender's first and third messages, with no error.

**Cause.** The home remembered senders from the gateway's last ack on. The seat reckoned from where it had been when it sent, which in a busy room is earlier. So it feared a repeat that the home would have known.

**Fix.** A seat that skips a part of the log first notes how far it has read. It also forgets a skip once an entry of its own has come back, or a second cut would do the same.

**Test.** `a_cut_of_minutes_loses_no_message_that_was_sent_before_the_last_ack`, which failed before.

**Cost.** None.
