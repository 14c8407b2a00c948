# adapters-4: a download server that saves on its sender could not be deployed under load

**Found by** a model that tested [the wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

**How it showed.** The server followed ddf82da's manual, and all phones were healthy. The deploy failed after 21 s.

**Cause.** The excuse of the sender's `save` lapsed at `finish`, and answers that outlast the hold kept coming to that.

**Fix.** It lasts as long as the connection, [on a listener whose readers never save](adapters-2-ticks-excuse-a-reader.md).

**Test.** `so_does_one_on_an_answer_that_has_been_finished_since` failed before. The finder's deploy then took 3.2 s.

**Cost.** In such a program a request is lost if the sending half has saved and the task needs over a second more to store it. Its answer may have been finished, which used to forbid the commit.
`a_save_on_a_finished_answer_does_not_excuse_a_reader_that_is_still_storing` is expected to fail. It makes the same calls as the test above, so both cannot pass.
