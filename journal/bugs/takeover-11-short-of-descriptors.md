# takeover-11: a successor that was short of descriptors failed after the commit

**Found.** By a model that tested take-overs. With 200 workers under 1,024 descriptors, the old gateway handed over and exited, the new one
exited too, and nobody served.

**Cause.** The commit brings two sockets for each worker, and each is then copied. Nothing had made sure of room for them.

**Fix.** The successor holds that many descriptors from before the copying until the freeze's last round. That protects a take-over from
version 1 too. From version 2 it can also [decline the commit](../take-over.md#version-2).

**Rejected.** Comparing a count with the limit: it needs /proc, and says nothing about the system's own table.

**Test.** `however_few_descriptors_a_successor_may_open_one_of_the_two_serves`, which raises the limit in steps of 4, in both versions.

**Cost.** Four closes for each worker in the freeze, not measured.
