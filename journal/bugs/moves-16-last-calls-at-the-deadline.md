# Unanswered records came back in the instant of the exit

**Found by** a model that tested moves between gateways from outside.

**How it showed.** A link was cut amid an evacuation. Up to 2,304 echoed bytes of 56 phones were never stored, and the process exited with 0.

**Cause.** The drain's deadline gave the records back, and ended the wait for tasks.

**Fix.** The deadline gives nothing back: [the record is kept until its answer](../unanswered-moves.md), and it counts as [owed](../when-a-process-may-exit.md). A late refusal has its last calls, and their tasks are waited for. Giving records back earlier would have had both gateways store them.

**Test.** `a_source_that_leaves_owes_an_unanswered_record_past_its_deadline`, which failed before.

**Its script** stored every echoed byte, and exited with 0 after 28.8 s. It was adapted to heal the cut after 28 s, past the deadline, since the source now waits for that.

**Cost.** A source whose target is dead and not restarted does not finish its evacuation. `moorline gateway` then fails a minute after its timeout.
