# A stream ended cleanly without what the old process had posted to it

**Found by** the tester of deploys on one machine, a model. A task that stayed behind posted and published a confirmed line. Two seconds later the successor finished
both streams, and each ended with a clean FIN and no line. It took a second deploy in its grace, or a successor that was slow to `accept`.

**The cause.** Only the thread that hands over took late items, and it was away for seconds at a time. Nothing made a FIN wait for them.

**The fix.** A thread of its own takes them, which narrowed the race from seconds to the item's way. [A fence](../calls-in-a-take-over.md#the-fence) closed it, but
[caused seven bugs](freezes-1-to-7-the-fence.md) and was undone. Now each item is in [a log in shared memory](../late-calls-in-shared-memory.md) before its call returns,
and the successor reads on there ahead of any ending.

**Tests.** `a_successors_fin_follows_the_predecessors_earlier_post` was an expected failure. The others in `late_endings.rs`, and
`a_successors_fins_follow_what_an_earlier_process_has_just_posted` on real sockets, failed without the log.

**Where no log can be made**, as under `ulimit -f`, the server now refuses the take-over and serves on. It had warned, and used the socket. A log that stops at the limit would only put the race off.
`a_gateway_that_can_have_no_log_of_late_calls_serves_on_until_its_limit_is_lifted` shows it on real processes.

**What remains.** 0.2.0 neither writes nor reads a log, so the race stays in a deploy from it or to it, and for an old process that has outlived one. So it does behind a write to the log that
the kernel has refused for want of memory. With 0.2.0, each cure is worse:

- As a successor it sends a FIN without asking anybody, and confirms a post to a finished stream like any other. A reset would race that FIN too. So a late post would have to wait
  for its answer, which takes seconds during its next deploy, or be refused, which loses every late post where the race loses few.
- As a predecessor it keeps an accepted post where no other process can see it. So each ending would have to wait for that process's exit, which is the fence.

**The cost.** See the log's entry. A server without `memfd_create` or `/proc`, or with a limit on the size of files, must be drained or have the limit lifted.

**With 0.2.0** it stays open. `a_successors_fin_follows_the_earlier_post_of_a_predecessor_without_a_log` and `a_successors_fin_follows_an_earlier_post_in_version_3` are expected to fail.

**Fixed since.** Version 3 is gone with those two tests, and a failed write refuses the call ([the cures](../the-seal.md#what-was-done-instead)).
`a_call_that_the_log_cannot_take_is_refused_and_so_is_every_later_one` shows it.
