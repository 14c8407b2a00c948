# chronicle-8, K3: two deaths among five lost confirmed messages after a hiccup

**Found by** a model that checked a record of sessions under faults. A reading of the planner had found it before (K3).

**How it showed.** One gateway of five was paused for 0.36 s, and two others were then killed. 16 of 40 rooms lost their logs.

**Cause.** A silent or slow copy was dropped before its recruit was listed, and two copies went on confirming.

**Fix.** The copy stays listed until its replacement is. [The design](../replacing-before-dropping.md) has the rule.

**Test.** `a_silent_or_slow_copy_stays_listed_until_its_replacement_is` in `moorline-log/tests/planner.rs`, and the mode `hiccup` of the log's simulation. The planted bug `suspect-dropped-early` restores the fault.

**Cost.** A dead machine's shards also wait for a snapshot.
