# web-4: one session grew a server without limit

**Found by** a model that tested browsers by WebTransport.

**How it showed.** A million unaccepted streams took 247 MiB in 3 s, against a budget of 64 MiB.

**Cause.** The layer ended a stream that had no prefix before, or behind the back of, the application that queued it. The transport then freed its slot.

**Fix.** The layer keeps such a stream until it has told the application, which can then keep it as any other. Streams that end ahead of the request are bounded by their number, once for each session.

**Test.** `a_stream_that_ends_without_a_prefix_keeps_its_slot_while_the_application_keeps_it`. It failed without the fix, and the tester's script now passes.

**Cost.** Two more updates of a stream that fails. Not timed.
