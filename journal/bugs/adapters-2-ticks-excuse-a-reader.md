# adapters-2: any `save` of the sending half excused a reader that was still storing

**Found by** a model that tested [the wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

**How it showed.** 21 of 350 delivered requests were lost beside ticks that saved on the sending half.

**Cause.** That `save` was believed, for the sake of ddf82da's manual, although it was another task's.

**Fix.** It is believed only on a listener whose readers have never saved, and only after the hold's second. With no such excuse at all, [adapters-4](adapters-4-downloads-never-deploy.md) would stay.

**Test.** `or_beside_a_save_on_that_answer_by_a_program_whose_readers_save_for_themselves` failed before. The finder's script then lost 0 of 362.

**Cost.** A program that saves on some readers [must do so on all](adapters-9-one-readers-save-forbids-deploys.md).
