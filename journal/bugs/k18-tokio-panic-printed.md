# tokio prints a panic if a worker is lent to a runtime without I/O (K18): open

**Found by** the model that wrote [the lending](../worker-as-a-task.md).

**How it shows.** One message, if another runtime in the process has an I/O driver. The worker's thread carries on, and nothing is lost.

**Cause.** tokio has no stable call that says whether a runtime has that driver, and panics when a missing one is used.

**Not fixed.** Reading a handle's debug text would rely on what tokio does not document, and the panic hook is the program's. Catching the panic does not keep it from being
printed. Lending only on request would cure it, at the price of two thread wake-ups a request for every program with a usual runtime. `own_threads(true)` avoids it.

**Tried later:** no task for a runtime whose handle's debug text says that I/O is disabled. The test still failed, since tokio prints none of a handle's fields.

**Test.** `nor_does_anything_panic_beside_a_runtime_that_has_one`, expected to fail.
