# heirs-4: a message was heard twice when a third keeper went out just after the paused one

**Found by** a model that tested the first cure of [partings-7](partings-7-mover-and-an-orphan.md) on real processes.

**How it showed.** A room's second keeper was paused, and the next in rank went out 0.2 s later. The home gave a message with that third, and was killed. A member heard it twice in 8 of about 23 runs.

**Cause.** That cure believed an orphan if the asker had seen nobody but the dead keeper go after the orphan's own. The asker's view had lost the two in another order than the home's.

**Fix.** 92359939 undid the cure. The tester's script then passed in all 10 runs that could judge.

**Test.** `a_third_keeper_that_goes_out_just_after_the_paused_one_has_no_message_given_twice`. The asker stays, passes its member on, or goes out. The third returns, returns late, is restarted or is taken off the list.
It fails with "two places" if every orphan is believed, and so does seed 17 of `--groups --orphans`. It was not run against the undone cure itself.

**Cost.** partings-7 is open again.
