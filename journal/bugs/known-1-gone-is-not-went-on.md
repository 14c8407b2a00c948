# known-1: every keeper dropped its copy, each thinking that another had gone on

**Found by** 2 of 80 simulated seeds in which gateways lose half of their packets, which a model wrote.

**How it showed.** Nobody had died, and a room lost its log and 97 acknowledged messages.

**Cause.** A lapsed copy took any `Gone` to mean that the log had outlived it. A recruit whose ticket had ended with its link said the same, and so did a keeper that had just been retired.

**Fix.** A spent ticket answers as if its copy had only lapsed (`copy/spent.rs`). That alone mended neither seed: a `Gone` that answered an earlier letter came after the lapse. So the answer to a lapsed copy is now a word of its own.

**Test.** `a_recruit_that_never_had_its_copy_is_not_taken_for_one_that_went_on` failed before, in 4 of 12 phases. `a_late_answer_to_an_earlier_letter_ends_no_lapsed_copy` plays the two seeds.

**Cost.** About 150 KiB for each shard at most, outside the budget. Not timed.
