# lines-7: cancelling a long line of `open_bi` is quadratic (open)

**Found by** a model that tested the fixes to the clients.

**How it showed.** 50,000 calls timed out together, and the last returned 1.9 s late. With 10,000 it was 0.07 s.

**Cause.** Each cancelled call scanned all waiters. They also lie in one vector, so each removal moves those behind it.

**Attempt.** A cancelled call now finds its place by a search. I expected that to be enough, but one run on a busy machine still took 1.4 s.
The rest probably needs another container for the waiters, which every connection would pay for. That was not tried.

**Test.** None: only time shows it, and tests assert no speed.
