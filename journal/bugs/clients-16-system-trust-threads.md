# With the system's trust, `host_thread` started a thread that outlived the shutdown (clients-16)

**Found by** a model that tested the C interface.

**How it showed.** A thread ran while connected in 40 of 40 runs, and was still there after `moorline_shutdown` in 38.

**Cause.** The system's verifier may be slow, so it ran on the TLS pool, whose threads nobody joined.

**Fix.** With `host_thread` there is no pool (`ClientBuilder::tls_threads`). `moorline_shutdown` joins the pools' threads (`join_tls_threads`).

**Rejected.** Joining when a client is dropped: a hook may hang, and `moorline_client_free` promises 250 ms.

**Test.** `the_systems_trust_starts_no_thread_with_host_thread_and_leaves_none_after_a_shutdown`, in `moorline-ffi`.

**Cost.** With `host_thread` and the system's trust, the check holds up one `poll`. On Apple's systems and Windows it may use the network.
`moorline_shutdown` waits for a check that is under way.
