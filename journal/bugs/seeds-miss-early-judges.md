# No seed caught judges that come into force before they give leases

**Found by** [a run of the planted bugs](../checks-of-the-third-cures.md#planted-bugs). It is a fault of the seeds, not of the product.

**Cause.** That bug only puts gateways out, and only while most of the new judges are in their first 1.3 s. The mild seeds, which demand that nobody goes out, wait 5 s between a newcomer's start and the reloads.
The operator who waits for nothing is judged only on one cluster and on healing.

**Fix.** Each `--cluster` seed ends with a third cluster, which grows in haste with no fault. Nobody may go out. The earlier parts of each seed play as before.

**Test.** With `list-change-drops-leases.patch`, 8 of the first 29 seeds fail, the first of them seed 4.
