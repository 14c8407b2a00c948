# trails-1: in a deploy, one gateway confirmed alone beside a pause

**Found by** a model that followed the other testers' leads.

**How it showed.** Of three gateways, one was draining and one was paused for a second. All shards went to one copy, and its death lost a confirmed move.

**Cause.** The planner wanted one copy if only one gateway that it heard was staying.

**Fix.** A silent member counts for 31 s, and a leaver stands in for it. [The design](../replacing-before-dropping.md) has the rule.

**Test.** `a_leaver_stands_in_for_a_silent_gateway_until_that_is_back` in `moorline-log/tests/planner.rs`.

**Cost.** That leaver exits up to 31 s later.
