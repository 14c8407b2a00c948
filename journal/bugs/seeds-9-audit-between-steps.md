# An audit between steps made an idle worker drop a packet (seeds-9)

**Found by** the simulator (seed 2200069571 at `7960d35`, `P3 decrypt`), and traced by a model.

**Cause.** `Partition::audit_all` set the partition's clock and not the scheduler's. A connection that it queued seemed to have waited since the worker's last step, 498 ms before.
So the worker set datagrams aside as if overloaded, and [dropped the older one](K28-port-changes-under-overload.md) when the next came from a new address.
Only the simulator and tests call it. The periodic audit runs inside a step.

**Fix.** It sets both clocks, and so does `reload_all`.

**Left.** A take-over's `apply_queues` also sets only the one. By reading, after a freeze that is given up, what it queued seems to have waited since the last step before that freeze.

**Test.** `an_audit_between_steps_does_not_make_an_idle_worker_seem_behind` in `moorline-core/tests/faults/clocks.rs` failed before.

**Cost.** None.
