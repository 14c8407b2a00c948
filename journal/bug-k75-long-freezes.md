# K75, K76 and K37: a take-over on a busy host delays and refuses (open)

**Found.** They were known from [the runs at 50,000 phones](take-over.md#results), and on hosts that were short of CPU.

**Cause.** The freeze is as long as the changed connections take to copy, and may last 400 ms. What then queues can look like overload.

**Fix.** None was tried, and those runs were not repeated, since no quiet machine was to be had. Three contributors are gone: the heap's
idle thread, held handshakes that counted as load, and logs in the freeze. 8,000 phones at a load average of 60 had a worst message of 69 ms
and no refusal.

**Rejected.** Abandoning every freeze at 100 ms was tried when it was built: a machine that needs 110 then never deploys.

**Test.** `a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms` is expected to fail. The refusals and lost connections have no test,
since their cause was never traced.
