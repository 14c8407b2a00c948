# seating-1: a denied resume moved the position past unheard messages

**Found by** a model that tested the fixes to seats.

**How it showed.** `admit` denied one resume. The player was let in again, joined from its position, and missed 10 confirmed messages with no gap.

**Cause.** The fix of [seats-10](seats-10-denied-resume-is-unknown.md) sent NOTHING in place of the others' entries. We took that for a replay that ends early, but each NOTHING counts in the position.

**Fix.** The replay is the real one, and stops at the seat's last message. The player was attached when that was logged, so it hears nothing that its earlier stream was not sent.

**Test.** `a_denied_resume_learns_its_fates_skips_nothing_and_hears_nothing_after_them` in `moorline-rooms/tests/server/seats.rs`.
