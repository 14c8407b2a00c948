# known-59: a freeze that takes too long fails a take-over

**Found by** reading, and listed among the known issues. **It is open,** and no fix was tried. The old process serves on.

**Cause.** A freeze is abandoned once a step takes 100 ms, or all of it 400. Parked state that has changed is copied in it. And each step waits for every worker, so a host that steps two on one thread serves at most two steps in a frame.

**Test.** `a_server_hands_over_if_its_host_steps_two_workers_on_one_thread_five_times_a_second` is expected to fail. The successor gives up with "a worker did not answer in time".
With one worker, `a_server_that_its_host_steps_five_times_a_second_hands_over` passes. The parked state has no test, since how much is too much depends on the machine.

**Since then** a bound on each state was weighed, and [does not hold](../limits-of-take-overs.md).
