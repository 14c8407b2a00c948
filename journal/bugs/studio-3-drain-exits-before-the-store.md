# `Listener::drain` returned while tasks held confirmed purchases

**Found by** a model that ran the guide's backend as a studio would.

**How it showed.** With a store of 2 s the drain returned after 1 of its 25 s, and 20 of 20 purchases were never stored.

**Cause.** Only `evacuate` and a hand-over waited for tasks.

**Fix.** All ask [one question](../when-a-process-may-exit.md).

**Test.** `neither_a_drain_nor_an_evacuation_returns_while_a_task_holds_confirmed_bytes`, which failed before.

**Its script** stored 20 of 20, and left after 2.0 s.

**Cost.** A program that keeps a stream of an ended connection while it awaits the drain now waits for itself. The log says so from the deadline on.
