# Echoes starved a tick of the same priority (overload-14)

**Found by** a model that tested overload and groups.

**How it showed.** Six echoes got 70 to 208 KB/s each and a tick of 40 KB/s got 17 to 35, until its backlog overflowed.

**Cause.** A send from `on_data` took whatever room the same packet's ACK had freed, whoever waited. The finder also suspected the order in `dispatch`, but
bytes that arrive in order are offered before that.

**Fix.** A bulk send joins the line if a stream waits that it does not outrank, and a higher priority leaves the line an eighth. See [turns](../turns-in-0.1.0.md).

**Test.** `answers_that_are_sent_as_requests_arrive_do_not_pass_a_sibling_that_waits`, in `moorline-core/tests/streams/shares.rs`, failed before.

**Cost.** Not measured. Such a send takes nothing, and its handler gets `on_writable`, in the same turn if there is room.
