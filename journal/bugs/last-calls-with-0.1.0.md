# A group lost a last call's bytes in a deploy with 0.1.0

**The problem.** A handler that is not saved or not restored has its last call in the old process, after the commit. Its
phone counts the unread bytes as delivered. Between two processes of 0.2.0, what that call publishes goes to the successor.
0.1.0 neither sends nor takes such late publications, so members that had passed never got the bytes.
`a_group_takes_those_last_bytes_in_a_deploy_with_0_1_0_too` was expected to fail.

| option | why not, or why |
|---|---|
| End those connections before the groups are copied | It helps only going back. A take-over that then fails has cost the connections for nothing. And which handlers 0.1.0 does not restore is known only after the copy. |
| Refuse whenever a handler stays | A program that saves nothing and has no groups loses nothing, and would have to drain. |
| **Refuse if a handler stays and a member of any group passes** | Chosen. Each process can tell both from its own tables just before the commit, so one rule covers both directions. |

The old process serves on, and the message says to drain. We cannot know whether the last call would have published, so
some harmless deploys are refused too. If no member passes, every member's connection ends with an error, and nobody has a silent gap.

The gateway's roll-back is not refused. Its plain handlers all pass, and browsers were closed before the freeze already.
Connections that came from another gateway stay behind too, so they are now closed at that point as well.

**What the new process cannot see.** A connection that ended in 0.1.0 just before its freeze, and whose unsaved handler has
not yet been told, is not counted. Nor can it stop 0.1.0's other threads from publishing after the commit, where they get `Full`.
So the upgrade step is to drain a program that has groups and does not save every handler.

**Tests.** The script asserts that both processes reach the same verdict in every take-over of version 2.
`a_deploy_to_or_from_0_1_0_is_refused_if_a_member_would_miss_a_last_call` plays 0.1.0 on a real line, in both directions.
