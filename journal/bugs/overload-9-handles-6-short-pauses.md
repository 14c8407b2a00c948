# overload-9 and handles-6: a short pause reset readers of posts that kept up

**Found by.** A model that tested groups, memory and overload, and one that tested the async handles.

**How it showed.** A pause of 200 ms reset 10 of 10 tick readers, and one of 1,000 ms none. A runtime that was blocked for 150 ms
did the same.

**Cause.** Posts were excused only after a stall, which counts from 250 ms, and never past half of the budget.

**Fix.** They are excused whenever the worker comes 10 ms after its deadline, however much memory is held. A stream that had been
without credit for four probe timeouts before that gets no excuse, or a host that is always a little late would spare a peer that
never reads.

**Rejected, and wrong guesses.** Lowering the stall's own threshold would also discard round-trip samples, and a client that is
polled once a frame would get none.

**Test.** `a_short_pause_of_ours_resets_no_reader_of_posts_even_while_memory_is_short` and its counterpart in
`moorline-core/tests/streams/pressure.rs`.

**Cost.** On a late host a slow reader's backlog can reach 16 MiB more often. A worker with no timer due cannot tell that it was
late, but one that has just sent anything has a timer. Posts that the application's own thread makes late, in a burst, still
count.
