# freezes-1 to 7: the fence for late posts lost more than it saved

**Found by** a model that tested the fixes of take-overs. All seven came from [the fence](../calls-in-a-take-over.md#the-fence) of c7952fda. Each needed only a replaced
process that still published, to any group, and each control passed.

| ID | How it showed | Cause, by reading |
|---|---|---|
| freezes-1, lost | 250 of 900 streams that were sent after a stop or a close were confirmed, with no fault. | The stop waited behind a fenced FIN, while packets were acknowledged. |
| freezes-2 | A second deploy ended 23 of 60 connections. | What the fence held could not pass. |
| freezes-3 | A failed deploy ended 35 of 60. | The fence counted our own freeze against its 2 s. |
| freezes-4, wrong | 22 of 120 members heard what was published after they had left. | Their end stayed open for the successor's own messages too. |
| freezes-5 | A close passed the same thread's `finish` in 11 of 60. | The finish was put off to the back of the fence. |
| freezes-6 | A pause of 0.7 s in the old process reset 12 of 12 of the successor's feeds. | Posts to all streams waited behind one FIN, and came as a burst. |
| freezes-7, lost | Thousands of accepted closes and posts vanished in a second deploy, behind clean FINs. | The fence released them into a sealed queue. |

**The fault of design.** The fence was a second queue ahead of the connection's own, so every rule of order, of the freeze and of receiving had to hold twice.

**Fix.** It is undone, since it took plain use to lose data, where [parked-1](parked-1-fin-passes-late-messages.md) now takes a narrow race. The next try should keep the claims,
apply every call at once, and hold back only the one stream's FIN, in the stream's own state.

**Test.** None in the repository, since the code is gone. The tester's nine scripts are in the history, in the commit before the undoing, for that next try. Each passed one run without the fence, and so did those of parked-1, 3 and 8.

**Cost.** The rest of parked-1 is open again.
