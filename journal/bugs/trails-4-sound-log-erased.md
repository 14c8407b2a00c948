# trails-4: after two crashes a gateway erased its sound log

**Found by** a model that followed other testers' leads on the real programs.

**How it showed.** Two gateways were killed while the votes passed to the third, which was killed as it admitted them again. It then called its disk old, and nobody could lead.

**Cause.** The rule for a founder's backup took the new half of a joint configuration for a group of one.

**Fix.** It applies only to a configuration that is not joint.

**Test.** `a_sound_log_is_kept_through_crashes_in_a_change_of_voters`. Its first form swept the crash's time and missed the window, so it passed without the fix. It now puts the later roster on the disk itself, and fails without the fix.

**Cost.** None.
