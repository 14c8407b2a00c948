# Newer work got 0.9 s, not 1 s

**Found by** the tester of deploys on one machine, a model. Work of 950 ms cost 93 connections in 5 deploys.

**The cause.** The last 100 ms waited only for connections that were not overdue, and the first 900 ms had marked all of their own as overdue.

**The fix.** The last 100 ms wait for both.

**The test.** `newer_work_gets_its_whole_second` failed before.

**The cost.** Beside such work, parked streams are held back for the whole second that the manual states.
