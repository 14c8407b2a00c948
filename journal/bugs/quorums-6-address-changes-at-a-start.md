# A cluster of one stays out if its address changes as it starts

**Found by** a model that tested the membership fixes. Those fixes caused it.

**How it showed.** A reload gave the gateway another address 0.6 s after its start. It stayed out, and refused the list for dropping itself. SIGUSR2 or a restart ends that.

**Cause, by reading.** At a first start both lists' benches get the first generation, so both stay. `is_only_judge` wants a known bench, so the first address was never claimed.

**Fix.** [That of the only judge's replacement](quorums-1-only-judges-replacement.md): a gateway that is listed alone claims its address at once.

**Test.** `the_only_judge_enters_although_its_address_changes_as_it_starts`, which was an expected failure.

**Cost.** None.
