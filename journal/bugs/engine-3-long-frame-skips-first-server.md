# engine-3: a long frame made a failover skip a healthy first server

**Found by** a model that tested the C interface and hosted drivers.

**How it showed.** After a frame of 2.5 s in the dial, 0 of 10 games met their partner.

**Cause.** `dial_timeout` ran while the name's answer, or the open tunnel, waited for the client's next step.

**Fix.** It counts from the end of the client's last stall. If the handshake's own timeout passes in an absence, the same server gets one more dial.

**Test.** `a_long_frame_in_a_dial_does_not_count_against_the_first_server`, which failed without the fix. The finder's script passed in one run, as did its control: 10 of 10 met their partner.

**Siblings.** A server was called silent over the client's own absence. It now gets its threshold anew, once in each silence: `a_server_is_called_silent_after_a_suspend_only_if_it_does_not_answer_then`. Still open: a dial without a failover fails if it is suspended past `handshake_timeout`.
`redial_after_absence`, which is in the history, began such a dial anew once. It passed suspends of 12 and 100 s, with and without a Retry. It was withdrawn because seed 179951278200808 then failed with
"issued ID 0 again, but changed". That was not traced. The checker may take the second handshake's server for the first's.

**Cost.** A client that keeps stalling for over 250 ms leaves a dead server only at `handshake_timeout`. It was not timed.
