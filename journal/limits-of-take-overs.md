# Limits of a take-over

These arguments are a model's. Another model checked their first form, and accepted none whole:

- known-4's loss is a limit, but its silence was a choice. The successor now tells its application, and a third model has accepted the rest, by reading.
- ledges-10 was no limit, and [is fixed](bugs/ledges-10-late-backlog-resets.md).
- known-59's argument refutes one cure. Parked bytes could go to shared memory as they are parked. It stays among the known issues.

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

**The successor is told.** The log of late calls has a mark, which its writer clears when its hand-over is complete, and a lock, which ends with the process. A successor that finds the lock gone and the mark set logs an error,
and calls `on_predecessor_lost`. It keeps the log until that call has returned, so a further take-over cannot lose the news. `a_successor_hears_if_a_replaced_process_is_killed_before_its_hand_over_is_complete` kills a real process, after one deploy and after two.
A process of 0.2.1 sets no mark.

The library itself closes nothing. Every byte that a send had accepted has arrived, so no promise of its own is broken. Most such kills are of a process that only waits for a forgotten stream, and would cost every phone its connection.
We had written that the sender's connection always ends here. That was wrong: one whose handler was saved lives on, and learns of the loss only from the application.

## known-59: large parked states can fail a take-over

**The proposed cure does not hold.** It was to refuse a state of over 64 KiB in `park`. This is by reading, and nothing was measured.

- The freeze copies every connection that has just changed, with all of its states. A thousand connections with 60 KiB each cost what sixty with 1 MiB do, and pass that check.
- One large state that does not change is copied before the freeze, and costs nothing. The check would refuse that working program.
- `park` has no error to give, so the refusal would be a panic or a lost connection. A failed take-over is milder: the old process serves on, and the successor tries six times.

What changes last must be copied while nothing changes, so the freeze grows with it. A bound on the freeze is what keeps P5, and so some amount of state must fail a take-over. Nothing is lost.
