# `dial_any`'s handlers, and `admit` hooks, ran inside tokio (clients-21, handles-16)

**Found by** a model that tested failover (clients-21), and one that tested the async handles (handles-16).

**How it showed.** After one `connect`, every call of a `dial_any` handler ran inside the runtime. An `admit` hook that used tokio's
`blocking_read` panicked there once the worker was lent, and 97 of 100 clients were refused.

**Cause.** Only `Client::dial` kept the worker on its thread for the sake of the application's code.

**Fix.** `dial_any` does too, and so does a listener with a hook.

**Rejected.** Saying that a hook may not block: that lock was never contended, and the program worked before workers were lent.

**Tests.** `a_failovers_handlers_run_outside_the_runtime` and `an_admit_hook_runs_outside_the_runtime`, in the handles' suite.

**Cost.** Such a listener's requests change threads, as with `own_threads`: [about 70 µs each](../worker-as-a-task.md).
