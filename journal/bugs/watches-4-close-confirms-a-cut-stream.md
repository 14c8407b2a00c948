# watches-4: `close` was `Ok` for bytes that a take-over's own reset had thrown away

**Found by** a model that tested the handles' take-over.

**How it showed.** A task had sent 20,000 bytes with `write_all`, and had not saved on that half. The deploy reset it, the phone read nothing, and the successor's `close` was `Ok`.

**Cause.** The take-over used the application's `reset`, for whose streams a close does not answer.

**Fix.** Its reset is one of its own, in the successor and in the predecessor of a roll-back. If the half was still live, the close claims nothing.

**Test.** `a_close_answers_for_a_stream_that_the_take_over_has_reset` failed before, and plays both versions. The finder's script passes.

**Cost.** That connection's `close` gives an error however much later it comes.
