# overload-8: a member was reset for bytes that it was not owed

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** A member that was owed 40 KB was reset for its own upload of 400 KB. One that had left was reset for what the
others said afterwards.

**Cause.** Lag was the distance from the cursor to the head.

**Fix.** Lag is the bytes that are owed. Such a member still keeps all the log after its cursor, so that counts once the log is
full, or memory is short.

**Rejected, and wrong guesses.** Copying what it is owed out of the log would spare it then too, but the take-over's record has no
place for such bytes.

**Test.** `a_member_is_not_reset_for_its_own_messages` and
`a_member_that_has_left_is_reset_for_later_messages_only_once_they_fill_the_log` in `moorline-core/tests/streams/group_lag.rs`.

**Cost.** Such a member can keep up to 16 MiB of log.
