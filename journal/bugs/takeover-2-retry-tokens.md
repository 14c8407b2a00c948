# takeover-2: a take-over answered valid Retry tokens with INVALID_TOKEN

**Found.** By a model that tested take-overs: 15 to 48 dials in ten take-overs, at 500 a second.

**Cause.** A worker learns the date when it reports its load, which one that stands still never does. It judged the waiting datagrams as of
1970.

**Fix.** The commit reads the date first.

**Rejected.** The first test passed without the fix, since the simulator tells every worker the date before each job. That is also why no
seed had found it. The scripted take-over now takes the date away again.

**Test.** `a_handshake_that_has_answered_a_retry_and_waits_is_finished_by_the_successor`.

**Cost.** None.
