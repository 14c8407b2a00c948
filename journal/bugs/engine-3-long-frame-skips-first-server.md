# engine-3: a long frame made a failover skip a healthy first server

**Found by** a model that tested the C interface and hosted drivers.

**How it showed.** After a frame of 2.5 s in the dial, 0 of 10 games met their partner.

**Cause.** `dial_timeout` ran while the name's answer, or the open tunnel, waited for the client's next step.

**Fix.** It counts from the end of the client's last stall. If the handshake's own timeout passes in an absence, the same server gets one more dial.

**Test.** `a_long_frame_in_a_dial_does_not_count_against_the_first_server`, which failed without the fix. The finder's script passed in one run, as did its control: 10 of 10 met their partner.

**Siblings.** A server was called silent over the client's own absence. It now gets its threshold anew, once in each silence: `a_server_is_called_silent_after_a_suspend_only_if_it_does_not_answer_then`.

**A dial without a failover** failed if it was suspended past `handshake_timeout`. It now begins anew, once, with a new ClientHello, since the server has forgotten the first.
`a_plain_dial_outlives_a_suspend_that_is_longer_than_its_timeout` was an expected failure.
That fix was once withdrawn, because seed 179951278200808 failed with "issued ID 0 again, but changed". The trace shows two connections at the gateway, of which the first had
ended 8 s before the second began. The checker knew one for each dial. It now follows a second handshake, and fails one that begins after either end was established.

**Cost.** See [dials-7](dials-7-long-frames-keep-a-dead-server.md). A suspended dial can take one `handshake_timeout` more.
