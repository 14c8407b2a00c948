# engine-2: calls overran a fiber's stack if that was a local array

**Found by** a model that tested the C interface and game engines.

**How it showed.** A fiber with 32 KiB, laid out as in makecontext(3), had 58,600 bytes written from its top, in 10 of 10 runs.

**Cause.** Any address within the thread's stack was taken for a caller that may use all below it.

**Fix.** No address can tell, so deep work now always has the spare stack. A host with a garbage collector says so by `has_collector`, and keeps the old rule. The C# package sets it.

| Option | Why not |
|---|---|
| Always change stacks | Mono bore it, but Unity's collector scans from the stack pointer to the thread's base, and we cannot run Unity. |
| Block signals on the spare stack | Apple's systems stop a thread without one. |
| Work on a helper thread | `host_thread` promises none. |
| Infer an old C# package from the settings' size | Old C programs have the same size, and they are the ones with fibers. |

**Test.** `calls_take_under_32_kib_of_a_fiber_that_lies_within_its_threads_stack`: 40,416 bytes without the fix. The script now measures 20,920.

**Cost.** 768 KiB of address space for each client, and a change of stack in each hosted poll, not timed. An old C# package must be replaced with the library.
