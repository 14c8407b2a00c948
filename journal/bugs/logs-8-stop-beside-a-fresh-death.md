# logs-8: two stopping gateways gave every copy to a dead one

**Found by** a model that tested the replicated logs and raw groups.

**How it showed.** One of three was killed, and the others were stopped 50 ms later. They dropped their copies, and never exited.

**Cause.** The dead gateway's last beat was under 0.4 s old, so it was taken for the one that stays. The lead passed to it too.

**Fix.** Beside the last gateway a leaver keeps its copy until it has finished, and until every member has been heard since or is silent. [The design](../stopping-beside-silence.md) has the rule. The votes have their own fix.

**Test.** `leavers_give_nothing_to_a_gateway_that_has_died_and_still_looks_heard` in `moorline-log/tests/planner.rs`. The tester's script gave the two 25 s to exit. They cannot tell that death from a pause of 30 s, so a copy of the script gives them 45 s, and is otherwise the same.

**Cost.** They exit after 31 s.
