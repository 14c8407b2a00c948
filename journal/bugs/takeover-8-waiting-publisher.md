# takeover-8: a publisher that waited for room was never woken after a take-over

**Found.** By a model that tested take-overs. Two publishers whose own streams were stopped stayed at 21.5 of 41.9 MB for good.

**Cause.** A group's record lists only members with a cursor, so one without lost its place in the line for room. The peer's window was
full, so no new bytes had the unread ones offered.

**Fix.** A successor offers all unread bytes again. It no longer matters what was to wake them, or which release wrote the record.

**Rejected.** Saving such members too: version 1 would read one as a member that has left, and a take-over from version 1 would still hang.
The first test passed without the fix, since its listener read on and bytes were on their way.

**Test.** `a_full_room_is_copied_before_the_freeze_and_its_waiting_publisher_goes_on`, in both versions.

**Cost.** One more `on_data` for each stream with unread bytes.
