# A stream ended cleanly without what the old process had posted to it

**Found by** the tester of deploys on one machine, a model. A task that stayed behind posted and published a confirmed line. Two seconds later the successor finished
both streams, and each ended with a clean FIN and no line. It took a second deploy in its grace, or a successor that was slow to `accept`.

**The cause.** Only the thread that hands over took late items, and it was away for seconds at a time. Nothing made a FIN wait for them.

**The fix.** A thread of its own takes them, and only a freeze's last round holds it up. That narrows the race from seconds to the item's way, and **the rest is open**.
[A fence](../calls-in-a-take-over.md#the-fence) closed it, but [caused seven bugs](freezes-1-to-7-the-fence.md) and was undone.

**Tests.** `late_posts_reach_a_successor_that_has_yet_to_accept_and_overflow_nothing`. `a_successors_fin_follows_the_predecessors_earlier_post` is expected to fail.

**The cost.** One more thread. It was not timed.
