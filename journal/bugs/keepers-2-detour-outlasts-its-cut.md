# A detour outlasted its cut

**Found by** a model that tested the new keepers and detours. Two busy gateways still sent through a judge 25 s after the cut had healed.

**Cause.** A datagram that came by a detour began one in the other direction, so each end revived the other's.

**Fix.** Only an echo begins a detour. Such a datagram only says which judge to probe.
That passed the script but not the test: the echo must also be of a probe sent since the doubt began.

**Test.** `a_detour_ends_with_its_cut_although_both_ends_keep_sending`.

**Cost.** The way back takes a round of probes to find. Not timed.
