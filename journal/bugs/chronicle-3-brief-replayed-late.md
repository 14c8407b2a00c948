# chronicle-3: a brief message got its whole lifetime again in a gateway

**Found by** a model that recorded and checked a whole cluster.

**How it showed.** After its gateway's pause of 4 s, a message of 500 ms was heard and replayed.

**Cause.** A lifetime is relative, and began again when the gateway read the frame.

**Fix.** The gateway resets a stream whose brief message may have outwaited its lifetime, in the socket or unread on the stream. The phone resumes, and gives it the fate `Expired`. The reset needs 500 ms more than the lifetime, or a worker that is a little behind would reset every match.
A shorter wait on the stream is taken off the lifetime.

We first took the wait in the socket off too. That figure is only an upper bound, and in seed 5 of `--resume` it made a message of 2 s stale after 0.4 s.

**Test.** `a_brief_message_that_outwaits_its_lifetime_in_a_gateway_is_not_heard`, in the simulator.

**Cost.** A resume for each such stream after a pause.

**Open.** The wait for a log that stands still is not counted, since a command cannot be taken back once it is queued, and gateways share no clock. A cure would send the deadline in the log's own time. A pause that is shorter than the lifetime is not counted either. `a_brief_message_that_outwaits_its_lifetime_for_a_stalled_log_is_not_heard` is expected to fail.
