# logs-1: a scale-in beside a pause closed every room

**Found by** a model that tested the replicated logs and raw groups.

**How it showed.** The gateway that stayed was paused for 2.5 s. The others exited after 1 s, its members got code 3, and a confirmed line was never heard.

**Cause.** The planner took 0.4 s of silence for a stop of the whole cluster.

**Fix.** Logs are closed only beside members that have been silent for 31 s. [The design](../stopping-beside-silence.md) has the rule.

**Test.** `a_gateway_that_is_paused_while_all_others_stop_keeps_its_members` in `moorline-sim/tests/shards/faults/stops.rs`, and `logs_are_closed_only_while_all_that_are_heard_have_finished_beside_a_silent_gateway`.

**Cost.** A stop of all gateways beside a fresh death takes 31 s.
