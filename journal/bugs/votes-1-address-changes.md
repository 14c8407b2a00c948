# votes-1: after a running gateway's address changed, nothing was repaired

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** A gateway on the wildcard got another IP. If it led, the others had no leader for good. Otherwise it stayed up on an old plan, and no deploy became ready.

**Cause.** The address was chosen once. Answers come back to a question's source, so its own heartbeats and beats still worked.

**Fix.** A gateway exits with an error once its chosen IP is gone and it has another, and rejoins at its next start. A leader that most voters' beats do not reach stands down, whatever the cause.

Following the address in place was rejected: its own phones are lost anyway, and every message names a process by one address.

**Test.** `a_leader_that_no_beat_reaches_makes_way`, which failed before, and `a_gateway_whose_address_changes_exits_and_rejoins_at_the_new_one`.

**Still so.** A follower whose `--advertise` address stops working stays up on its old plan, and logs nothing of it.

**Cost.** The gateway's connections end, those on a shared address too.
