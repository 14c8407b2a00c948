# One malformed move record stopped every tick on its target

**Found by** a model that tested the operator's tools, with a sibling that it had patched to save a tick's period as 0. No log or probe showed it. 0.2.0 did the same.

**Cause.** Harbor checked a tick's range in its header, and not when it was restored. The ticker then looped for ever.

**Fix.** Both use one check. Harbor's other saved fields take any value.

**Test.** `a_saved_tick_that_no_header_could_ask_for_is_not_restored` failed before. The finder's script needs its patched sender, and was not run again.

**Cost.** None.
