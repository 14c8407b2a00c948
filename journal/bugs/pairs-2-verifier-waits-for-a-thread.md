# A slow verifier had phones drained in an evacuation

**Found by** a model that tested [the fix of guards-6](guards-6-move-passes-admission.md), which caused it.

**How it showed.** Of 300 phones, none was drained with a verifier of 400 ms, 35 at 600 ms and 234 at 900 ms.

**Cause.** A record's second included its wait for one of the pool's 32 threads, and 64 records come together. A check that began late was given up while it ran,
so its work was wasted, and the next 64 found every thread taken.

**Fix.** A check must begin within a second, and then has until two have passed. One that is refused for its wait never runs, so a verifier within its second wastes no thread.

Granting only as many places as there are threads was not built. A source's next request waits behind its records, so it would take every place again as they end, and other sources would drain.

**Test.** `a_verifier_has_its_second_although_it_waits_for_a_thread`, which failed before. Its first form could not pass with any fix: the simulator's pool runs a job in one instant,
and the test looked after 1.1 s for a verdict that was due at 1.2. It now runs the verifier on a thread.

**Cost.** A verifier that hangs holds its phone, and its source's relayed packets, for 2 s where it was 1.
