# The only judge's replacement gives two clusters if it starts with the old list

**Found by** a model that tested the membership fixes.

**How it showed.** A fleet was being turned into a cluster, so gateway 1 was the only judge. Gateways 1 and 2 were cut off from 3. A new machine started as 1 with the
list as it stood, and 3 was reloaded with the new address. Both sides had two members, and 32 messages were lost in silence. If it starts with the new list, there is one cluster.

**Cause.** In `Standing::on_answer` a process counted its own answers at whatever address its list gave it (`asked_at`), although they pass no network. With one judge that is a
majority, as soon as a sibling's beat has told it the bench. `is_only_judge` then made it claim that address to the others for good.

**Fix.** A process's own answers count only at addresses where it has been reached. A sibling's answer shows that, and now so does a beat, which says where it was sent. So the beat that tells the only judge of its bench
after a restart also shows that it is that judge. A gateway that is listed alone claims its address too, unless a bench in force already has that. `is_only_judge` is gone.

**Weighed, and not built.** Claiming an address by founding a bench there cannot begin: a gateway that is in is ready for a bench only once it has that one's lease. With answers as the only proof, a restarted judge
that heard one beat from a sibling that then died would stay out for good.

**Test.** `nor_does_an_only_judges_replacement_that_starts_with_the_old_list`, which was an expected failure. Its control is `the_only_judges_replacement_founds_no_second_cluster`.

**Cost.** A beat is 4 bytes longer, which 0.2.0 skips. A replacement that starts with an old list of itself alone is still [a fresh start](../dead-or-cut-off.md#what-stays-of-k7).
