# adapters-8: the record of erased secrets was not put back

**Found by** a model that tested [its fix](k65-retired-secret-at-a-start.md).

**How it showed.** The state directory was emptied, or restored from an earlier copy, under a running gateway. After a kill, the restart took the erased secret on again.

**Cause.** The record was written only when the keys changed, and the check of each second looked only at the hints.

**Fix.** That check also writes the record again if it differs.

**Test.** `a_record_of_erasure_that_is_deleted_or_replaced_is_put_back` failed without the fix.

**Cost.** Once a secret has been erased, the disk's thread reads one small file at each check.
