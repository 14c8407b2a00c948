# `close` returned before the close had left (handles-9)

**Found by** a model that tested the async handles.

**How it showed.** Short-lived clients awaited `close(7)` and exited. The server timed out 174 to 288 of 300 of them.

**Cause.** The turn that wrote the close also told the application, while the datagram still lay in the worker's outbox.

**Fix.** After a graceful close the application is told in a later turn, and every turn's datagrams are sent before time moves on.

**Rejected.** Ending the worker's slice at each close would need no timer, but would take time from light flows under overload. Delaying an
abort's end too kept its groups' places for that millisecond, which a test forbids.

**What stays.** A socket that is blocked, or a server's send that waits for another worker, can still hold the close when the application hears.

**Test.** `a_process_that_exits_as_it_hears_of_its_own_close_has_sent_that_close` in `moorline-core/tests/faults/own_close/last_packet.rs`.

**Cost.** `close` returns up to a millisecond later, or one step later on a host's thread.
