# A host's waker that stepped the worker deadlocked `try_open_bi` (handles-17, clientfixes-6)

**Found by** a model that tested the async handles.

**How it showed.** With `set_waker` and a waker that steps at once, `try_open_bi` never returned: 5 of 5. By reading, the same held for
`send_datagram`, and for starting, changing and stopping a failover.

**Cause.** Those calls queue an operation under a lock, to keep their order. Queueing calls the waker, and the step wants that lock.

**Fix.** While a thread holds a lock of the handles, its wake-ups of workers wait, and are made when it lets go. A failover wakes its
candidate after its own lock. Its first dial was missed when made through `Endpoint::dial_any`, as a model that tested the fixes showed
(clientfixes-6). The core now makes that one with no lock held.

**Rejected.** Moving each push out of its lock: streams must be opened in the order of their numbers, and no close may pass a datagram.

**Test.** `a_hosts_waker_may_step_the_worker_at_once`.

**Cost.** Two accesses to a thread-local for each lock. Not measured.
