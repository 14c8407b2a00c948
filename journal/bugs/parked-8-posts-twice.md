# A deploy of a busy server delivered posts twice, and dropped others

**Found by** the tester of deploys on one machine, a model. With 3,000 phones and 90,000 posts a second, 36 of 60 deploys gave
some phone a wrong stream: 494 messages came twice, and 17 never came. Nobody got an error.

**The cause.** A flow that pays its debt while it waits gets a second place in the run queues, and so does one that is hurried.
`copy_last` went through those places. It wrote such a connection's queued posts twice, and counted them twice. After the commit,
`pass_posts_on` skipped that many, and so skipped later posts that the successor did not have.

**The fix.** `ConnectionTable::queued` names each connection once, for all of its callers.

**The test.** `a_busy_worker_passes_each_post_once` posts numbers in bursts at every step of a take-over, on a worker that is slowed
a hundredfold. It failed before. The earlier scripted take-overs all ran on workers whose work took no time.

**The cost.** One set of the waiting connections for each pass over them in the freeze. It was not timed.
