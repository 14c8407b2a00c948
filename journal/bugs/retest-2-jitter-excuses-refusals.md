# retest-2: jitter still excuses gateways that refuse everybody

**Found by** a model that tested the fixes to the operator's tools and the take-over.

**How it showed.** With `jitter_ms = 10`, `fleet` passed three idle gateways that refused 2,740 phones for 10 s.

**Cause.** The fix of [operator-13](operator-13-fleet-excuses-refusals.md) allowed for loss, and not for what the workload's
own network adds without losing anything.

**Fix.** The most that jitter, a bottleneck's buffer and reordering can add is taken off a message's delay before it counts as the
gateway's lateness.

**Test.** `refusals_are_excused_only_by_the_gateways_own_lateness_meanwhile`, whose prompt messages now have jitter. It fails
without the subtraction.

**Cost.** Behind a deep buffer, a gateway must be later than that buffer to be excused.
