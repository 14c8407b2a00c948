# `expires_after` did not count from the call (handles-13, clientfixes-7)

**Found by** a model that tested the async handles.

**How it showed.** A datagram with a lifetime of 20 ms was sent after its worker had been held up for 200 ms: 5 of 5.

**Cause.** The lifetime began when the worker took the datagram.

**Fix.** The handles, and so C, note the time of the call in the options. A `ConnectionRef` is part of the core and has no clock, so its
caller passes `counted_from(now())` for the same. `send_datagram_wait` first noted only its last try, as a model that tested the fixes
showed (clientfixes-7).

**Tests.** `a_datagrams_lifetime_counts_from_the_call` and `a_datagrams_lifetime_includes_its_wait_for_room`, with a worker that the test steps.

**Cost.** One reading of the clock for each datagram on the handles. Not measured.
