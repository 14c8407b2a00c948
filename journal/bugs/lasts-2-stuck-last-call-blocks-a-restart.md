# lasts-2: a last call that hangs keeps a crashed successor from being restarted

**Found by** a model that tested the last fixes. It is open, and a regression from [the fix of leaves-4](leaves-4-hand-over-outruns-last-calls.md).

**How it showed.** A library server's handler took 90 s over its last offer, as a write to a store that hangs would. Two deploys succeeded, and the serving process was then killed.
Its restart with `take_over(true)` waited 60 s and failed with "the other process did not answer in time", in 2 runs of 2. Nobody served meanwhile. With a last offer of 1 ms it started at once.

**Cause.** By reading, `Predecessor::leave` waits for the last calls with no deadline, and still holds the hand-over listener and the port's sockets. So the restart reaches a listener on which nobody accepts.
The hints' file is also let go only afterwards. Before that fix the wait was 10 s at most.

**Fix.** None was tried, since it was found too late to test one. Letting go of the listener, the sockets and the hints before the wait may cure it.
The fix of leaves-4 stays: that bug lost confirmed bytes in a plain deploy, and this one takes two faults.

**Test.** `a_successor_can_be_restarted_while_its_predecessors_last_call_hangs` is expected to fail. Its last call lasts until the test ends it, and it gives the restart 3 s.
