# A cluster of one went out when a reload changed its address

**Found by** a model that tested [the fix of benches-1](benches-1-replacement-with-the-old-list.md), which caused it.

**How it showed.** It refused the list for dropping itself.

**Cause.** A process claimed a former address only if another gateway had answered it there, and the only judge asks nobody.

**Fix.** The only judge claims each address at which it has been that. My first try waited until it was in, and the script's reload came before its next beat.

**Test.** `the_only_judge_changes_its_address_by_a_reload_and_stays_in`, which failed before.

**Cost.** None.
