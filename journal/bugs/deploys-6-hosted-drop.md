# deploys-6: dropping a hosted server in a take-over blocked for 10 s

**Found.** By a model that tested deploys and the operator's tools, in 5 of 5 sweeps of the signal's time.

**Cause.** The drop waited for the hand-over thread, which waited for a worker that only the dropping thread could step.

**Fix.** A wait for a worker ends once the server is being dropped.

**Test.** `the_thread_that_runs_a_hosted_server_can_drop_it_during_a_take_over`.

**Cost.** None.
