# relays-3 to 5 (open): `Member::finish` in and after a take-over

**Found by** a model that tested the take-over fixes on real processes. No fix was tried.

| ID | How it showed | Cause | A cure to try |
|---|---|---|---|
| 3 | Members that were finished in a second deploy's freeze were reset with code 0, and the server got no error: 1 to 29 of 2,000, in 8 of 12 deploys. It came with [the log](../late-calls-in-shared-memory.md). | Any unread item of a suspended log, even for another group, makes the finish `is_behind`. The handler is saved without the member, so `end_member` resets the stream. | Count only publications to the member's group. |
| 4, wrong | Members that were finished in the freeze heard what the same thread published after the commit: 10 to 98 of 2,000, in 19 of 30 deploys. It is the rest of ledges-6. | By reading: a `Left` in the last records is only queued, and late publications are read before a worker applies it. | Fix its end at the import, unless it `is_behind`. |
| 5, lost | After a roll-back to 0.2.0, a late finish was dropped. The stream stayed open, and `is_complete` was true. | `Late::post` refuses a call that the successor cannot take, and `Member::finish` returns nothing. | Reset the stream and count a loss, as `post_queued` does. |

**Tests**, each expected to fail:

- 3: `a_member_that_finishes_in_a_second_freeze_gets_its_fin_although_another_group_has_a_late_message`
- 4: `a_member_that_finishes_in_the_freeze_does_not_hear_what_is_published_after_the_commit`
- 5: `a_members_finish_after_a_hand_over_to_0_2_0_ends_its_stream`
