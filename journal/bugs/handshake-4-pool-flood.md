# handshake-4: with `from_rustls` or a hook, a flood starves the workers

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** On one CPU, 500 ClientHellos a second with an RSA-4096 key gave established phones a p99 of 279 to 815 ms, against 4 to 7 without a hook.

**Cause.** A handshake that may call a hook signs on the pool. A flood kept its 32 threads running, and left the worker a 33rd of its core.

| option | the script's p99 | |
|---|---|---|
| Run the pool at nice 19 | 213, 234, 296 ms | Our first try. We did not trace the rest, and suspect locks that a pool thread holds when it loses the CPU. Beside other programs, 200 ordinary dials were even refused. |
| As many threads as CPUs | | Hooks that wait, for a database say, need more. |
| **Start jobs as far apart as their CPU time requires** | 7 and 7 ms | Chosen. Waiting costs a job nothing, so all 32 can still be in hooks. It respects a CPU quota too. |

All runs were on a busy machine.

**Fix.** `tls_pool/pace.rs`. A server's pool may use the process's CPUs, less half of one for each worker. A job reserves the estimate of its
time when it starts, and settles when it ends. The endpoint's queue already refuses what the pool cannot reach in time.

**Tests.** `a_paced_pool_computes_for_no_more_than_its_share_of_the_time` in `tls_pool/mod.rs`, which fails without the pacing, and
`a_paced_pool_lets_all_its_threads_wait_in_hooks`.

**Cost.** With a worker on each CPU, handshakes with hooks get half of the machine even when it is idle. The flood had 1,400 to 1,500 of 3,000
served, and about 2,800 at nice 19. A worker that is fully busy gives them a half, and not the tenth that it gives others. Off Linux and
Android, a thread's time is not read, and nothing is paced.
