# With `host_thread`, the C client overflowed a stack of 64 KiB

**Found by** a model that read the sources of our dependencies. That is a usual size for a game's fibers.

**How it showed.** SIGSEGV in `moorline_client_poll`. The build with aws-lc needed about 60 KiB, and the one for phones between 80 and 96.

**Cause.** ML-KEM. In the phones' build its key generation has frames of 19, 17, 24 and 13 KB, above 13 KB of ours and rustls's.

**Fix.** The calls that run a worker look at the thread's bounds. A caller that is outside them, as a fiber is, or has under 192 KiB left,
has the work done on a stack that the client keeps (`corosensei`).

| Option | Why not |
|---|---|
| Trim our own frames. This was the first guess, from the build with aws-lc. | It saved 10 KB, and the phones' build still needed over 80. |
| No post-quantum key share with `host_thread` | A silent loss of security. |
| Always change stacks | A garbage collector that stops the thread then, as Unity's may, would look for it on its own stack. |
| `stacker::maybe_grow` | It takes a fiber above the thread's stack for plenty of room, and needs each platform's assembler. |

**Test.** `a_hosted_client_runs_on_a_small_thread_and_on_a_fiber`, with 48 and 32 KiB. The code for Apple's systems and Android is only
type-checked. Windows on ARM, which `corosensei` lacks, stays on the caller's stack.

**Cost.** One more dependency of the C library, and 768 KiB of address space for a client that needs it.
