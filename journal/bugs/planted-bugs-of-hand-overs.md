# Three planted bugs of logs' hand-overs survived the seeds

**Found by** us, in a run of the planted bugs.

**Cause.** Each was caught while a log had one copy. Since [the second](../second-copy.md), a log is sent whole only to 0.2.0, which no seed had, and is seldom lost.

**Fix.** In `--groups --unkept` every gateway poses as 0.2.0. The three patches are now in `planted/unkept/`.

| Planted bug | Why it survived | Now |
|---|---|---|
| A home adds to a log that it has sent away | No seed reached it. By reading it is harmless too: such a log gives nothing more, whatever is added. | The patch also lets it give. 22 of 116 seeds catch that. |
| A log that is handed over takes what was on its way to an earlier one | By reading, it needs a lost log, and a lapsed one now often resumes. | **Not caught** in 600 seeds. |
| A log's last word clears the messages of a member that is behind | By reading, the last word now answers an attach, and brings every seat that the attach named to the head. Only a member that arrives within that round trip is behind. | **Not caught** in 600 seeds. |

**Open.** The last two need scenes of their own. They were planted together, and the scripted tests were not run with them.
