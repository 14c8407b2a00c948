# leads-12: each take-over gave a removed secret a new grace

**Found.** By a model that followed up other testers' leads. With a deploy every 50 s, a deleted secret was still in force after 160 s.

**Cause.** The offer had each secret's stage, and no deadline.

**Fix.** It has the end of each grace that has begun on every worker. The successor keeps that, or its own if that is sooner.

**Test.** `a_retired_secret_is_forgotten_on_time_however_often_its_server_is_replaced`.

**Cost.** None. A take-over from or to version 1 still begins the grace again.
