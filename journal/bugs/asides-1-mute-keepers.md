# asides-1: a one-way cut of both keepers lost acknowledged messages

**Found by** a model that tested the cures of rooms from outside.

**How it showed.** For 4 s the keepers heard the rest and were not heard. Nobody ever heard a phone's ten messages, and no counter said so.

**Cause.** The [cure for both keepers](../both-keepers-away.md) took all that both keepers had for given. So did the simulator's checker, which is why 1,000 splits missed it.

**Fix.** An ended log first asks its readers how far they have read (`log/reach.rs`). The checker now counts a message as ordered only once some gateway has come to its place.

**Test.** `what_two_mute_keepers_have_ordered_for_nobody_goes_to_the_next_log`, which failed before.

**Cost.** Up to 96 KiB for each shard, outside the budget, for where its last 4,096 replicas stopped. One more round trip after such a fault. Not timed.
