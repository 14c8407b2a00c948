# After an abandoned freeze no stream was ever resumed again

**Found by** the tester of deploys on one machine, a model. A ticker held the world's lock while it took a `stay`, and `SharedState::save` took the same lock.
After one failed deploy, 0 of 300 phones got an echo, and every later deploy was refused.

**The cause.** The thread that calls `save` shut the gates before it, and opened them only after it had returned. `save` waited for the lock, whose holder waited at a gate.

**The fix.** The thread that runs the take-over both shuts and opens them, so no late pause can shut them again. An amendment now also waits for such a pause to end.

**The test.** `a_save_that_waits_for_a_task_at_a_gate_does_not_keep_the_gates_shut` failed before, with "the application is still in its last pause".

**The cost.** None.
