# watches-6: a deploy lost a message that the phone's `close` confirmed

**Found by** a model that tested the handles' take-over.

**How it showed.** Phones sent a message and closed, with no `finish`. 11 of 400 closes were `Ok` for messages that were never stored.

**Cause.** A deploy waited only for streams whose FIN or close had arrived, and counted on a stop to tell the others.

**Fix.** An unsaved reader forbids the commit. [The wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md) has the design, and the options. A reader that waits for more is still failed.

**Test.** `a_close_that_crosses_a_freeze_confirms_no_record_that_a_task_has_yet_to_store` failed before. The finder's script then lost 0 of 400.

**Cost.** That of the design.
