# A member with unread bytes was never told that its message was in doubt

**Found by** a model that read the cure of [asides-2](asides-2-stop-discards-unread.md).

**Cause.** A stop would discard those bytes, so it was left out, and not tried again.

**Fix.** It is tried again after each message that such a member publishes.

**Still open.** A member with 64 KiB in doubt and more unread is stopped only if they are given up. It has had its reset, and nothing is lost.

**Test.** `a_member_whose_message_is_in_doubt_is_stopped_once_its_later_ones_have_been_read`, which failed before.

**Cost.** None outside that fault.
