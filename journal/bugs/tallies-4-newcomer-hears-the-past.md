# tallies-4: a new member heard what its gateway had confirmed before it joined

**Found by** a model that tested the cluster from outside.

**How it showed.** A phone said "old", had its FIN, joined again, and heard "old".

**Cause.** A member that was behind had just moved there. A new replica begins at such a member's place, and seated its newcomers there too.

**Fix.** The home says how far its log has been given, and such a replica begins no newcomer's feed before that. A 0.2.0 home does not say it.

**Test.** `a_newcomer_hears_nothing_old_although_a_member_that_is_behind_has_just_moved_to_its_gateway`, which failed before.

**Cost.** One short frame for an attach that is behind. Such a newcomer's greeting waits for the backlog. Not timed.
