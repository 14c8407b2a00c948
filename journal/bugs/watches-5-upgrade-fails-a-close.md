# watches-5: after an upgrade from ddf82da, `close` fails although all was delivered (open)

**Found by** a model that tested the handles' take-over.

**How it showed.** Under ddf82da a member finished and was delivered, and its task kept the stream. After the upgrade its group said more, and `close` gave `Closed { delivered: false }`.

**Cause.** It is the cost of [members-3](members-3-upgrade-forgets-stopped-member.md). ddf82da writes the same for a member that has left and for one that was stopped: a group's name, and a half that has ended.

**Fix.** None that is safe, by reading. The error claims nothing, and comes only on connections that ddf82da has served.

| Option | Why not |
|---|---|
| Take such a member for one that has left | That was members-3, a false confirmation. |
| Go by whether the group's record still seats it | ddf82da unseats a stopped member at the next publication, which is just the case that must fail. |
| Count it as stopped only once it joins again | What is published before that, or with no join, would be confirmed. |

**Test.** `a_close_after_version_1_does_not_answer_for_a_member_that_had_left` is expected to fail.
