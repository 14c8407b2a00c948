# A take-over from 0.1.0 could lose a last call's bytes

**Found by** the reader of the project's known bugs, a model, in [last-calls-with-0.1.0.md](last-calls-with-0.1.0.md). 0.1.0 neither sends nor takes
late publications. The guard that refused such a deploy could not see a connection that had ended just before 0.1.0's freeze,
nor 0.1.0's other threads, nor that it ran on the handles.

**The fix.** No successor can know what 0.1.0 still holds, and a release need speak only with the one before it. So this release speaks
versions 3 and 4, and 0.1.0 is refused in both directions before anything is copied. The old process serves on, and the error says to go by way
of the releases between, or to drain. Version 2's format, its guards and its samples are deleted.

**Why records keep the number 3.** A move between gateways names its record's version, nothing negotiates it, and 0.2.0 refuses any
other. But 0.2.0 skips tags that it does not know. So new fields need no new encoding, and version 4 names only what the two
processes of a take-over say to each other: `take_over::VERSION`, beside `snapshot::VERSION`.

**Tests.** `a_successor_of_0_1_0_is_told_what_to_do_and_the_server_serves_on` sends 0.1.0's hello, to which 0.2.0 answers with an offer.
The tests that passed connections through version 2 now use version 3, or are deleted if they were about version 2 itself.

**The cost.** An upgrade from 0.1.0 takes two deploys, or a drain. The way through 0.2.0 has 0.2.0's risk, so a program with groups and unsaved handlers should drain.
