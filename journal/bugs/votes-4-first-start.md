# votes-4: a first start that was cut short could never start again

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** After a full disk or a signal, every start failed with "magic number mismatch".

**Cause.** redb sizes a file before it marks it, and refuses one without the mark.

**Fix.** The file is made under another name, and renamed once it is whole. A file that 0.3.0 left so is called damaged, with the remedy.

**Test.** `a_first_start_that_was_cut_short_does_not_hinder_the_next`. The failure before was seen by the tester's script.

**Cost.** None.
