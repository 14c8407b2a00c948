# batons-3: in a roll-back, one lost call made a later finish vanish

**Found by** a model that tested the take-over fixes on real processes. The fix of [relays-5](relays-5-late-finish-vanishes.md) had missed it.

**How it showed.** The old process made a call other than a post while 0.2.0 was in `on_taken_over`, and later finished a member of that connection. The phone got neither FIN nor reset,
and went on hearing, in 3 of 3 runs. `is_complete` was false.

**Cause.** Such a connection counted as ended, and took nothing more. But 0.2.0 cannot be told to end one, and served it on.

**Fix.** A later finish or post on it resets its stream, as those that were queued behind the lost call do. The post is refused too. Letting it through could put it behind a lost closure's post.

**Test.** `after_a_call_that_0_2_0_could_not_take_a_later_finish_or_post_resets_its_stream` failed without the fix.

**Cost.** Those resets, and one more lock for each late post. Not timed.
