# Three limits of a take-over

These arguments are a model's. Another model checked them, and **accepted none whole**, so all three stay among the known issues:

- known-4's loss is a limit, but its silence is a choice: the successor knows of the death, and tells its application nothing. And the last paragraph is wrong, since a sender whose handler was saved lives on, and gets no error.
- ledges-10 needs some bound, but those bytes are already held in the log. Reading it as the stream drains would cure it.
- known-59's argument refutes one cure. Parked bytes could go to shared memory as they are parked.

## known-4: a replaced process that is killed loses what it had yet to relay

**What is fixed.** A post or publication that has returned is in shared memory, and outlives the process. One that cannot be delivered gives an error:
`publish_or_wait` was the last call that did not. A log that cannot be written no longer keeps items in the process.

**What remains** is bytes that the transport has acknowledged, and for which the application has made no call yet. A task or a last call holds them.

**Claim.** No take-over can save those bytes from a kill, or tell their receivers, unless the sender keeps them.

1. Let a task read a message at t0, store it, and relay it at t1. The sender has its ACK by about t0, and forgets the message.
   The ACK cannot wait for t1: the library does not know that a relay will follow, and the peer would take the wait for a loss.
2. Between t0 and t1 the message is in the task's stack. The library cannot copy that. It could copy the bytes, but not how far the store has come,
   so a successor that handled them again could store them twice.
3. So a kill between t0 and t1 loses the relay, with or without a take-over. That is known-3.
4. A take-over can only choose where its commit falls. After t1, a kill in that span loses the message all the same, and every connection too. Before t1, it loses
   only the message. Neither shortens the span. [The seal](the-seal.md) lost nothing to a kill because the kill came later, after 3 s for which every phone had waited.
5. The successor can see that the old process has died. But take two programs that differ only in whom the task would have relayed to, or in whether it would.
   Up to the kill they make the same calls, so the successor must act alike in both. To tell every true receiver, it must fail every stream whenever an old process is killed,
   and a receiver whose stream had ended before the kill is still not told.

**If the successor ends first,** the receivers' connections end with it, each by a close, a reset or a timeout. No stream is left that could miss the message.
A single process that drains while a task still stores does the same. The old process's calls fail once it has seen that end, and `is_complete` is false if any accepted one was not taken.

**What a program can do.** The sender keeps a message until the application has answered it. The sender's connection always ends with an error here, so it knows to send again.
Case `known-4` shows the limit.

## ledges-10: over 16 MiB of late posts reset their stream

**Claim.** Some bound must reset a reader that would have kept up, and late posts have the same bound as any others.

1. `post` never waits, and memory is finite. So if whoever takes the posts stands still, some post must fail. Dropping it would leave a hole, so the stream is reset.
2. While the taker stands still, a quick reader and one that has stopped look alike, since neither is sent anything. So the bound cannot depend on the reader.
3. In one process the taker is the worker, and a connection's queue holds 16 MiB (`POSTED_MAX`). After a hand-over the taker is the successor, which reads the log
   into that same queue, and excuses up to as much in the stream's backlog. A program that overflows there would overflow without a deploy, behind a worker that stalls for as long.
4. The phone gets a reset, and the successor's handler gets the error. Nothing is lost in silence.

The number itself is a choice. [A higher one was tried](bugs/ledges-10-late-backlog-resets.md): an ending must fetch the whole log at once, so one slow reader could then hold half of the budget.
`a_backlog_of_20_mb_of_late_posts_resets_its_stream_as_it_does_without_a_deploy` plays step 3. The expected failure stays until this argument has been checked.

## known-59: large parked states can fail a take-over

**The proposed cure does not hold.** It was to refuse a state of over 64 KiB in `park`. This is by reading, and nothing was measured.

- The freeze copies every connection that has just changed, with all of its states. A thousand connections with 60 KiB each cost what sixty with 1 MiB do, and pass that check.
- One large state that does not change is copied before the freeze, and costs nothing. The check would refuse that working program.
- `park` has no error to give, so the refusal would be a panic or a lost connection. A failed take-over is milder: the old process serves on, and the successor tries six times.

What changes last must be copied while nothing changes, so the freeze grows with it. A bound on the freeze is what keeps P5, and so some amount of state must fail a take-over. Nothing is lost.
