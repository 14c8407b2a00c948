# history-2: a restarted gateway was told of its own absence as a fault

**Found by** the tester that checked a record of clients against every promise, a model.

**How it showed.** Behind slow links, an orderly restart gave 148 of 5,265 joins code 3, with nothing cut.

**Cause.** A sibling's first status on the new link still said that it was cut off, which it had been from the old process. The correction waited for the next probe,
and then behind the logs that were handed over. Members' waits count while their home knows of a fault.

**Fix.** A gateway reviews whom it cannot reach before that first status, and withdraws a cut on every way as soon as it has healed.

**Test.** `a_member_of_a_gateway_that_has_just_restarted_waits_behind_it` gets code 3 without the fix. Several earlier tries passed without it:
the member must join a new room of the restarted gateway, and the link must back up before the next probe and before that gateway's first inquiry.

**The script** `history/restart-on-slow-links` passed in one run: no code 3 in 1,931 joins and 11 restarts. A second had none in 1,841 and 10, and its control none in 1,946.

**Cost.** None is expected. Not timed.
