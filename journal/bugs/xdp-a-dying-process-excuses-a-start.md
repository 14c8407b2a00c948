# Any dying process let a gateway start without its AF_XDP queue

**How it showed.** CI hung for 80 minutes in `a_gateway_that_cannot_have_af_xdp_does_not_start_and_names_what_is_missing`, which waited
without a limit for a gateway to refuse.

**Cause.** Since [disks-4](disks-4-frozen-queues.md), a start that finds every queue taken goes ahead if `/proc` shows a process that has
ended, has a thread in an uninterruptible wait, and is not known to be in another network namespace. That was meant for a frozen disk.
But every killed AF_XDP gateway looks so for some tens of milliseconds: its last thread waits for an RCU grace period while it closes each
socket, and it has already left its namespace, so `ns/net` cannot be read. The neighbouring tests kill gateways all the time.

**How we knew.** A scanner applied the same rule to the tests' children every 2 ms. It matched in 296 of 1,135 looks and in 278 of 1,193.
Every match had no namespace and no memory, and nearly all were in `__wait_rcu_gp`. The old test looks once, and did not hang in 17 runs
here, so that CI met this very cause is an inference.

**Wrong guesses.** That the probe took a dropped frame for a sent one, or that the first gateway did not yet hold its queue. It binds the
queue before it says that it listens.

**Fix.** The thread must still have its memory, since only a mapping can keep a dead process's queue.

**Test.** `gateways_that_die_on_other_hosts_let_none_start_without_a_queue`. Without the fix, 4 of its 16 gateways started.

**The wait.** Tests now wait for child processes through `moorline-patience`, which has a limit and names the command. The `process_control`
crate limits an exit, but half of our waits are for a line of output.

**Also found by repeating the suite.** Another test failed now and then with "Text file busy". It copied the program while other tests
forked, and a child held the copy open for writing. `cp` now makes the copy.
