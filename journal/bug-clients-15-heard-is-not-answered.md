# A gateway that was cut off one way held its phones (clients-15)

**Found by** a model that tested the C interface.

**How it showed.** With everything to the gateway lost, its ticks still came. The first SILENT came after 16 s, and the failover after 31.

**Cause.** Any packet counted as an answer.

**Fix.** Silence counts from the first packet since the last acknowledgement, and only an acknowledgement ends it. The idle timer is as it was.

**Test.** `a_server_that_talks_and_acknowledges_nothing_is_silent_until_it_does`, in `moorline-core/tests/faults/unanswered.rs`, failed before.

**Cost.** A server that holds its ACKs back for over a second, as after a pause, now shows as silent. After an outage `on_heard` can come a round trip after the first data.
