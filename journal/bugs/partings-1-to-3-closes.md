# Three bugs in the cure of a member's close

**Found by** a model that tested the fixes of [diaries-1](diaries-1-close-passes-a-confirmed-message.md) and [diaries-3](diaries-3-closed-member-hears-later.md), which caused all three.

| | How it showed | Cause | Fix |
|---|---|---|---|
| partings-1 | A thread sent its handler a message, and closed. What the handler published for it was lost, with its FIN, and the close said delivered: 53 of 60 | The close fixed the members' ends ahead of the queue | Only the handles' close does that, since they queue no call that publishes |
| partings-2 | A close said undelivered in a silent room, if the phone had stopped its stream | The wait for the empty entry counted as a debt | It does only if a message is known to come |
| partings-3 | With 0.2 s of loss, a closed member heard what another gateway published afterwards | The empty entry lands behind all that reaches the home first | **Open** |

A scripted test showed a fourth: in a second take-over's freeze, the close passed an older process's late publication. The ends are now fixed ahead only once those have been read.

No gateway can tell a message that was confirmed just before the close, behind a slow link, from one that was published just after it. Losing the first is worse, so the cure stays.
`Member::reset` cuts a member off at once.

**Tests.** The first two in `tests/members/closes.rs` failed before, and the third is expected to fail.

**Cost.** None seen.
