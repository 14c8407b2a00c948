# keepers-1: amid an upgrade, a cut between two keepers silenced their rooms

**Found by** the tester of the keepers, a model.

**How it showed.** Two gateways were upgraded, and the rest ran 0.2.0. A cut between the two stopped their rooms on every gateway until it healed.

**Cause.** A fix: [keepers](../second-copy.md) wait for each other, and get round a cut link through a third gateway. One on 0.2.0 relays nothing.

**Fix.** Beside that release, a log has a second copy only once three gateways can keep one.

**Test.** `a_cut_between_the_only_two_upgraded_gateways_holds_up_no_other` failed before.

**The script** `keepers/cut-keepers-stop-their-rooms` passed one run, and so did its control.

**Cost.** Logs keep 0.2.0's one copy for one more step of an upgrade.
