# A member got what a task published after closing its connection

**Found by** a model that recorded a cluster under faults. A task closed a banned player, and then published to the room. The player read that in 90 of 90 tries, with no fault and no cluster.

**Cause.** A close from outside a turn was only queued, and members' ends were fixed when the worker came to it. Publications are not behind that queue.

**Fix.** The handles' `close` fixes those ends before it returns, as `Member::finish` does. At first `ConnectionRef::close` did too, which [lost messages](partings-1-close-passes-a-queued-message.md).

**Test.** `a_close_from_another_thread_delivers_nothing_that_is_published_after_its_call` failed before.

**Cost.** A look at the connection's seats in each such close. A member that finishes after that call never gets a FIN, where it used to be a race.

**Left.** `ConnectionRef::close` takes effect in the queue's order, and says so. A close that passes to a successor takes effect when it arrives there, so that process's messages can come first.
