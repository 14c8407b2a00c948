# relays-2: an older process's FIN passed a post just after the last records

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** A was replaced, and C was taking over from B. B's `post` returned, and then A called `finish`. The phone got a clean FIN without the post, and nobody got an
error: one stream in 5 of 17 deploys, at a post each 50 µs.

**Cause.** B's log began once every worker had written its last records. A post between its worker's records and that moment was stamped only when it was copied to the log,
which could be after A's finish.

**Fix.** The gap is gone. While the workers write the last records, each call notes its connection. The thread that begins the log then writes the records that those have
missed, under a lock that calls wait for. So a call that has returned is in a record, which comes ahead of every log, or has its own stamp.

**What lost on paper.** Beginning the log before the records is what caused [ledges-9](ledges-9-posts-out-of-order.md). With the records' time as their stamp, a copied FIN would pass an older process's post.

**Cost.** A call in that moment takes one more lock, and can wait while the missed records are written. The freeze has one job less for each worker. Not timed.

**Test.** `an_older_processs_fin_follows_a_post_just_after_the_last_records` was an expected failure. The tester's script was not kept.
