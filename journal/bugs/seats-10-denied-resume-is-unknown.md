# seats-10: a denied resume made a message unknown

**Found by** a model that tested sessions and their seats.

**How it showed.** A message was heard, its confirmation waited, and `admit` denied the next resume. Its fate was `Unknown`, and the player stayed present for its grace.

**Cause.** The denial never reached the log, so END came in place of WELCOME.

**Fix.** A denied JOIN that may have a seat goes through the log, and ends that seat. A resume gets WELCOME, the replay up to its last message, and END with the reason. [The first version](seating-1-denial-skips-entries.md) lost messages.

**Test.** `a_denied_resume_learns_its_fates_skips_nothing_and_hears_nothing_after_them` in `moorline-rooms/tests/server/seats.rs`.

**Cost.** Such a denial waits for the room's log.
