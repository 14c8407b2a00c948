# A source went on sending connections to a dead target

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 349 and 280 moves were lost to one kill, where 64 are promised.

**Cause.** Any answer since a wish was queued counted as the target's sign of life.

**Fix.** Records leave only in the step in which a target [grants](../places-are-granted.md) places, and only while its term is in the view.

**Test.** `no_more_than_64_records_are_sent_to_a_target_that_has_died`, which sent 160 before.

**Its script** lost 64 moves. It was adapted to restart the target after 4 s, since a move counts as lost only then.

**Cost.** Each batch of moves waits a round trip for its grant, as it did for the sign of life before. Not timed.
