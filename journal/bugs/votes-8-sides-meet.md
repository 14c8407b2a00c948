# votes-8: no room worked after a recovered side met one that had removed it

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** Each side of a cut took the other for dead. After they met, `status` and `/readyz` said that all was well, and no room worked.

**Cause.** The recovered plan listed a process that the others had seen end, and their links to it stay ended. The proof of true resets needs that.

**Fix.** A gateway exits when a plan lists a process that it saw end, and rejoins at its next start.

**Test.** `gateways_that_saw_a_process_end_exit_when_a_recovery_lists_it`, which failed before. The tester's script restarted gateways only until they had heard of the recovery, which is just before they exit, so a copy goes on restarting them. With it all 16 rooms work at each gateway, and none did on 0.3.0.

**Cost.** The discarded side's connections end, with no drain.
