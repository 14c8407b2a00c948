# A task that stayed behind was told "the connection was abandoned"

**Found by** the tester who built a game from the guide, a model. Up to 11 of about 4,465 failed sends had that error, and the rest "the server was replaced".

**The cause.** A sealed queue refused a send before the stream had an outcome, and the writer made one up.

**The fix.** Queues are sealed only by the commit, so such a refusal has a known cause. The writer gives "the server was replaced", or `Moved` if its connection has passed.

**The test.** `a_send_between_the_commit_and_its_connections_end_says_that_the_server_was_replaced`.

**The cost.** None.
