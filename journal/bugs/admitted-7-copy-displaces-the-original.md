# admitted-7 (K15): a copy of a cut-off gateway's disk reset its phones and ended it

**Found by** a model that played known issues on the real programs.

**How it showed.** The copy took the number after 2 s of silence, and replayed the copied hints. The original exited at the heal.

**Cause.** That of [admitted-6](admitted-6-sole-voters-copy.md).

**Fix.** The same. The copy gets another number, and hints are kept by number.

**Test.** `a_copy_takes_neither_the_number_nor_the_vote_of_an_original_that_is_cut_off`. The failure before was seen by the tester's script.

**Still open** for a clone of a whole machine that keeps its ID, which [looks like a reboot](../limits-of-control.md). `a_full_clone_does_not_replace_an_original_that_is_cut_off` is expected to fail.

**Cost.** A disk that has really moved, with no `--id`, leaves its old number silent until it is removed.
