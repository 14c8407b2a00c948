# A slow verifier has phones drained in an evacuation

**Found by** a model that tested [the fix of guards-6](guards-6-move-passes-admission.md), which caused it.

**How it showed.** Of 300 phones, none was drained with a verifier of 400 ms, 35 at 600 ms and 234 at 900 ms.

**Cause.** A record's second includes its wait for one of the pool's 32 threads, and 64 records come together.

**Open.** No fix was tried. A target could grant only as many places as it has idle threads.

**Test.** `a_verifier_has_its_second_although_it_waits_for_a_thread` is expected to fail.
