# A setting in the freeze cost a parked connection

**Found by** the tester of deploys on one machine, a model. 2,000 parked echoes called `set_allowance` twice a second, and 169 phones were told "the server was replaced" in 30 deploys.

**The cause.** The handles queued settings as closures, which cannot pass. Nor could any other call but a post.

**The fix.** Settings are plain operations, and all plain operations pass in their order: `close`, `abort`, `move_to`, priorities and datagrams too.
From the commit on the connection is the successor's, and those calls do nothing here. A task that must not miss one takes a stay.

**The test.** `an_accepted_call_takes_effect_once_whichever_step_of_a_take_over_it_meets`.

**The cost.** None that was timed. In a roll-back to 0.2.0 such a connection is still closed.
