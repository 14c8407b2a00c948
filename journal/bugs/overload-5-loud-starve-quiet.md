# overload-5: in a full room, loud members starved quiet ones

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** While a hall relayed 16 MiB every 1.1 s, quiet members' three bytes waited 8 to 23 s. `publish_waiting` had the
same fault.

**Cause.** A waiting publisher was only woken. Whoever came first took the room, and the others went to the back of the line.

**Fix.** A publisher that is woken is let in once, however full the log is by then. Tasks are known by their waker. The room that
was promised is counted until the next review, so that a late worker does not wake the whole line for one gap.

**Rejected, and wrong guesses.** Refusing everybody while the line is not empty would let a cancelled task hold up the room.

**Test.** `a_publisher_that_was_woken_gets_in_once_although_another_has_filled_the_log_again` in
`moorline-core/tests/streams/group_lag.rs`. Rooms have a rule for it, `P5 starved`, but 600 of them did not catch the fault when it was planted.

**Cost.** A log can pass its limit by one message for each publisher that was woken.
