# A stream ended cleanly without what the old process had posted to it

**Found by** the tester of deploys on one machine, a model. A task that stayed behind posted and published a confirmed line. Two seconds later the successor finished
both streams, and each ended with a clean FIN and no line. It took a second deploy in its grace, or a successor that was slow to `accept`.

**The cause.** Only the thread that hands over took late items, and it was away for seconds at a time. Nothing made a FIN wait for them.

**The fix.** A thread of its own takes them, and only a freeze's last round holds it up. An inherited connection's FIN or close waits while an
earlier process has a claim that is as old ([the design](../calls-in-a-take-over.md#the-fence)).

**Tests.** `a_successors_fin_follows_what_its_predecessor_has_just_posted_or_published` failed before, on its first stream.
`faults/take_over/fence.rs` plays five ways to end on the virtual clock, and a predecessor that is paused.

**The cost.** One system call for each ending on an inherited connection. It was not timed.
