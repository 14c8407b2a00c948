# late-2: requests that are answered and dropped throttle a quinn phone (open)

**Found by** a model that tested the latest fixes to streams, closes and take-overs.

**How it showed.** A quinn phone uploads, and makes small requests whose readers the server drops after answering. With `ecn` on,
or answers of 10 KB and more, the upload fell from 21 MB in 8 s to as little as 0.35. With `ecn`, `stop` is as bad. `ddf82da` does
not have it, since it confirms those bytes falsely.

**Cause.** A FIN's ACK is withheld until the stop is known. ACKs hide that gap only without ECN counts, and only once the answer
has all been sent. Otherwise each request is a loss to quinn's congestion control.

**Fix.** None was tried.

**Test.** None of its own. `another_stacks_early_answer_to_a_dropped_reader_…` has the same cause.

**Cost.** None.
