# known-2: a log that was being dropped took a message, and one cut lost it

**Found by** a model that read the keepers' code.

**How it showed.** In the simulator: a home is cut off in the round trip in which it retires the second keeper of an unread log, and a publisher comes just then.

**Cause.** The log still took attaches. After the cut the retired keeper said that its copy had gone, which the home took to mean that the log had gone on elsewhere.

**Fix.** Such a log takes no attach. The attach waits, and begins the next log.

**Test.** `a_log_that_is_being_dropped_as_unread_takes_no_message`, which failed before.

**Cost.** Up to a round trip more for such a join. Not timed.
