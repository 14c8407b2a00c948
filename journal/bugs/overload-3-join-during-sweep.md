# overload-3: a join made a sweep skip members

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** In a quiet room of 200, a line that was sent as 10 phones joined reached 3 to 10 members only when the auditor
came, 1.4 to 6.6 s later.

**Cause.** A sweep goes round from where it last stopped, for as many entries as there were at the message. New entries used up
that count.

**Fix.** A new entry lengthens every running sweep by one.

**Rejected, and wrong guesses.** Starting each sweep at the first entry would starve the last members of a busy hall.

**Test.** `members_that_join_during_a_sweep_take_nobodys_turn` in `moorline-core/tests/streams/group_lag.rs`, and the rooms' rule
`P1 wake-up`. The crowds' hall missed it, since its next line always restarted the sweep.

**Cost.** None.
