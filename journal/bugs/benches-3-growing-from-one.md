# A list that grew a cluster of one took over 3 s to come into force

**Found by** a model that tested changes of the list.

**How it showed.** 3.0 to 3.25 s in 15 tries, where the manual says 3.

**Cause.** The first gateway is ready for the new judges only with the newcomer's lease, which comes after 1.3 s. It fetched that with one regular beat, and said so with the next, before the census's own 1.3 s.

**Fix.** It beats every 100 ms while a judge of a pending list has just started, and at once when that has ended.

**Test.** `a_list_that_grows_a_cluster_of_one_is_in_force_within_three_seconds_…`, which failed before.

**Cost.** Three times the beats for those 1.3 s.
