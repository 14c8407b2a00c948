# The only judge's replacement gives two clusters if it starts with the old list (open)

**Found by** a model that tested the membership fixes.

**How it showed.** A fleet was being turned into a cluster, so gateway 1 was the only judge. Gateways 1 and 2 were cut off from 3. A new machine started as 1 with the
list as it stood, and 3 was reloaded with the new address. Both sides had two members, and 32 messages were lost in silence. If it starts with the new list, there is one cluster.

**Cause.** In `Standing::on_answer` a process counts its own answers at whatever address its list gives it (`asked_at`), although they pass no network. With one judge that is a
majority, as soon as a sibling's beat has told it the bench. `is_only_judge` then makes it claim that address to the others for good.

**Fix.** None yet, and docs/cluster.md only warns of it. The last fixes to these lines each caused another bug, and no tester could have followed this one.

**Proposed cure, untried.** A process's own answers count only at addresses in `Standing::locations`. It gains one by a sibling's answer, or by founding a bench in its own census,
but not by learning a bench. `is_only_judge` then goes. Check a restart of the only judge, a change of its address by a reload, and a lone gateway that follows 0.2.0.

**Test.** `nor_does_an_only_judges_replacement_that_starts_with_the_old_list` is expected to fail. Its control is `the_only_judges_replacement_founds_no_second_cluster`.
