# relays-2 (open): an older process's FIN passes a post just after the last records

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** A was replaced, and C was taking over from B. B's `post` returned, and then A called `finish`. The phone got a clean FIN without the post, and nobody got an
error: one stream in 5 of 17 deploys, at a post each 50 µs.

**Cause.** B's log begins once every worker has written its last records. A post between its worker's records and that moment is stamped only when it is copied to the log,
which can be after A's finish.

**Fix.** None was tried. Beginning the log before the records is what caused [ledges-9](ledges-1-to-11-the-late-log.md). Each worker could begin it for its own connections along
with its records, under each queue's lock. Or the copied posts could bear the time of the records.

**Test.** `an_older_processs_fin_follows_a_post_just_after_the_last_records`, which is expected to fail.
