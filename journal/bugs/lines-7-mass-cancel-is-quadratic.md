# lines-7: cancelling a long line of `open_bi` was quadratic

**Found by** a model that tested the fixes to the clients.

**How it showed.** 50,000 calls timed out together, and the last returned 1.9 s late. With 10,000 it was 0.07 s.

**Cause.** Each cancelled call scanned all waiters, as did one of `closed` or `accept_bi`. They also lay in one vector, so each removal moved those behind it.

**First attempt.** A cancelled `open_bi` found its place by a search. I expected that to be enough, but one run on a busy machine still took 1.4 s.

**Fix.** Every call searches, and the waiters lie in runs of at most 512 (`handles/runs.rs`). A tree would not give a waiter's place in line, and a ring helps only at its ends.
A place is still found by adding up the runs' lengths, one for every few hundred waiters.

| 50,000 calls cancelled, in a debug build on a busy machine | Before | After |
|---|---|---|
| In order | 2.1 s | 0.18 s |
| Shuffled, each with a wait for `closed` | 6.0 s | 0.62 s |

**Test.** `it_agrees_with_a_plain_list_and_no_change_moves_more_than_a_run`. No test asserts the time.

**Cost.** Eight bytes for each connection on the handles.
