# queues-1: with a home on 0.2.0, one slow member throttled its room

**Found by** the tester of the replicas' queues, a model.

**How it showed.** Amid a rolling upgrade, a member that was alone on a new gateway read 100 KB/s of 2 MB/s and was not reset. A quick member heard 42 of 1,000 messages.

**Cause.** A fix: a member is now judged against the furthest real one, of which its home tells. A home on 0.2.0 tells nothing, so the member trailed nobody.

**Fix.** With such a home, a replica takes the head for the furthest member, as that release does.

**Test.** `a_member_that_trails_is_reset_although_its_home_tells_nothing_of_the_others` failed before.

**The script** `queues/old-home-spares-a-slow-member` passed one run, and so did its control.

**Cost.** Until its home is upgraded, a room keeps 0.2.0's fault that a large burst can reset a member who trails nobody. Not timed.
