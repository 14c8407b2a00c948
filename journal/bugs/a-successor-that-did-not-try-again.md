# A successor that did not try again

**Seen.** On a host that stole much of the CPU, up to 20 take-over tests failed together with "the other process did not answer in time", and one hung for good. On a quiet host none did.

**Wrong guesses.** That the freeze's limit of 400 ms was simply too short for such a host, that a printed backtrace held the freeze up, and that the whole process stalled for 10 s on its memory map.
Stopping the whole process for up to 0.8 s at a time failed no such test, since both sides then lose the same time, and a successor makes six attempts.

**Cause.** Timing each test showed a failure after 0.43 s, far short of any limit of the successor's. When a step of the freeze passes its 100 ms, the old process stops listening, resumes its workers and
its application, and only then sends *ask again*. A successor that answered in between found the line shut, looked for the cause without waiting, found none, and gave up for good after one attempt.
So a real deploy on a busy machine failed where it should have been repeated. The old process served on, and nothing was lost. 0.2.1 has the same fault.

**Fix.** The successor waits for the cause until its own deadline. `a_successor_whose_answer_is_just_too_late_waits_to_be_asked_again` plays the gap.
The test that hung awaited a successor that had failed, and now has a limit.

Two tests of the cluster failed in the same run, and both wait for synced writes. Their messages were lost with the hang. The checks now flush the builds' writes before the tests begin,
and founding a test's cluster has the limit for hangs, and not the one that must be shorter than an idle timeout.
