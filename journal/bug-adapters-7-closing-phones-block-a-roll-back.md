# adapters-7: phones whose close crossed a stop made every roll-back to ddf82da fail

**Found by** a model that tested the take-over's wait for unsaved readers.

**How it showed.** A hundred near phones a second sent a record and closed, just as the server stopped their stream. The roll-back failed after six freezes.

**Cause.** The freeze [waits for each stop's ACK](bug-cuts-8-roll-back-confirms-discarded-bytes.md), and a phone that has closed sends none.

**Fix.** A close in the spool counts as that ACK. Its sender's outcomes are fixed, so nothing that ddf82da acknowledges can mislead it.

**Test.** `a_roll_back_does_not_wait_for_a_phone_whose_close_has_crossed_its_stop` failed before.

**Cost.** None.
