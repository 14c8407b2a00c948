# A move to a gateway that was being added did not outlast its pause

**Found by** a model that read the moves for a sibling of a bug in the rooms.

**How it showed.** The source gave the record back once the target was out, and the connection ended.

**Cause.** A target that was out and not on the source's list counted as gone for good. A newcomer is on no other list until the reloads.

**Fix.** The moves ask `Cluster::may_return`, as the rooms do.

**Test.** `so_it_does_if_that_target_is_new_and_not_yet_on_its_sources_list`, which failed before.

**Cost.** A newcomer that dies and is never listed leaves its records with a source until that leaves.
