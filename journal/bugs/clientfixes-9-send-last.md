# clientfixes-9: a take-over amid `send_last` or `write_all` repeated bytes

**Found.** By a model that tested the fixes to the clients. The client read 4,032,768 bytes of a 4,000,000-byte answer, with a clean FIN, in
3 of 3 runs each.

**Cause.** [The first fix](k7-in-the-middle-of-a-call.md) marked only `send_all`. `send_last` and `send_bytes` are cancel-safe by
reference, but a task cannot save that reference while it is lent.

**Fix.** Both mark the stream while they wait with a part taken, and the successor resets it.

**Rejected.** tokio's `write_all` is a loop over `poll_write`, outside the library. A short write and then a waiting one, with no `save`
between them, looks like it. But so does a correct loop over `write` that keeps its place in the listener's state, and that stream would be
reset. [A later fix](k7-tokio-adapters.md) tells the two apart.

**Test.** `a_stream_in_the_middle_of_send_last_or_send_bytes_is_reset`.

**Cost.** None without `carry_over`.
