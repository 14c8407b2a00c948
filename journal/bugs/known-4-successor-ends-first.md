# Late posts are dropped if the successor ends first

**Found by** the reader of the project's known bugs, a model, in [when-an-old-process-may-exit.md](../when-an-old-process-may-exit.md#reaching-the-successor).

**What can be done.** The streams and groups that they are for end with the successor, so nothing can deliver them. An answer is waited for without a limit, and so fails to come only then.
What must not happen is that anybody believes that they arrived.

**It is open.** [A fence](freezes-1-to-7-the-fence.md) was tried and undone. The old process logs the loss and has `is_complete` false, as before, and `moorline gateway` now exits with 1.

**Tests.** `a_hand_over_says_so_if_the_successor_has_ended_before_it_had_everything`.

**A later fix.** What an old process had posted or published, and had yet to send, died with it too. That is now in [shared memory](../late-calls-in-shared-memory.md) before the call returns,
and the successor reads it whatever becomes of the writer.

**What remains.** An old process that is killed before its last calls have published loses those confirmed bytes, and their receivers get no error. The bug's script shows that,
and still fails. The bytes are only in that process, as in any server that is killed, and the successor cannot know whom they were for.
`publish_waiting` has no error to give, and still just returns. A task that relays after the successor has gone has nobody to relay to.

**The log does not help with that.** Its lock tells the successor that the old process has died, but no call was ever made for those bytes, and only the application knows where they would
have gone. Resetting the groups of the connections that stayed behind would miss every relay by a post or through another group. Resetting every stream would end all phones' work whenever
an old process is killed. Either would still come too late for a receiver whose stream had ended before the kill. Neither was built.

**Since then** `publish_or_wait` gives an error, and the rest is argued to be [a limit](../limits-of-take-overs.md).
