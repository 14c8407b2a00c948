# partings-1: a close passed what the handler published for an earlier message

**Found by** a model that tested the fixes of [diaries-1](diaries-1-close-passes-a-confirmed-message.md) and [diaries-3](diaries-3-closed-member-hears-later.md), which caused it.

**How it showed.** A thread sent its handler a message, and closed. What the handler published for it was lost, with its FIN, and the close said delivered: 53 of 60.

**Cause.** The close fixed the members' ends ahead of the queue.

**Fix.** Only the handles' close does that, since they queue no call that publishes.

**Sibling.** A scripted test showed that in a second take-over's freeze, the close passed an older process's late publication. The ends are now fixed ahead only once those have been read.

**Test.** `a_queued_close_follows_what_the_handler_publishes_for_an_earlier_message`, which failed before.

**Cost.** None seen.
