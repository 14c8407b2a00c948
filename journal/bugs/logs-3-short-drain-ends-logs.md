# logs-3: a scale-in with no time to drain lost logs

**Found by** a model that tested the replicated logs and raw groups.

**How it showed.** Four of six gateways were stopped with `--drain-timeout 0s`. They exited with all three copies of up to 512 shards.

**Cause.** At its deadline a gateway gave its copies up, unless it had already heard that the other two were leaving.

**Fix.** While most voters are heard, no deadline releases a copy. [The design](../stopping-beside-silence.md) has the rule.

**Test.** `a_scale_in_with_no_time_to_drain_loses_no_log` in `moorline-sim/tests/shards/faults/stops.rs`.

**Cost.** An exit takes as long as the hand-over, whatever the timeout.
