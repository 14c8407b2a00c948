# A member that did not move after all lost its messages in doubt

**Found by** a model that read the code while it checked a record of a real cluster. Both ways were then shown by script. Each takes a fault of both keepers.

| How | Cause | Fix | Test, which failed before |
|---|---|---|---|
| Its record came back late from a paused target | Its source had said that it had no doubt, and the keeper had dropped the ended log | A gateway does not say so while a record that has no answer holds such a message | `a_member_that_comes_back_late_from_a_paused_target_loses_no_message_in_doubt` |
| Its move was called off between the saving of its place and the sending | Another worker took its seat for one that was left behind, and dropped the entries | They are kept until the record has been sent | `a_member_that_stays_after_all_keeps_what_its_lost_log_has_not_given` |

**Cost.** That keeper does not exit before the target answers, is restarted or is off the list. A move takes each of its rooms' locks once more. Not timed.
