# A slow gateway that is short of memory resets a member that reads at once (open)

**Found by** CI, in `a_room_goes_on_while_one_gateways_log_shrinks_to_a_bound_that_was_cut`. It began to fail with a change to the judges' beats, which only shifted its timing.

**How it shows.** Eight members are nearly 4 MB behind when their gateway becomes 300 times as slow, and its log's bound is cut. From then on they read at once. Of 24 starts, 37 ms apart, 2 lose a member with code 1 at 846982ac, and 3 do now.
So the test had passed by its one start.

**Cause**, in part. Each victim was out of credit, kept the log full, and trailed by about 1 MB. None of its lag had been excused, so its strikes ran out. We did not trace why the reviews take its waits for its own.

**Fix.** None was tried. The reviews' rules have many cases, and no tester could have followed a change.

**Tests.** `and_keeps_all_of_its_members_whenever_that_begins` demands no reset in any of the 24 starts, and is expected to fail.
The first test now demands that the room goes on in all 24, which is stricter. It allows 5 of the 192 members to be reset, as many as at 846982ac, where today has 3. That is **looser**, and only guards against a change for the worse.
Another model read the change, and had it count members and refuse any other ending.

**Fixed later**, when [members were again judged beside those on other gateways](../waiting-for-members.md#a-wrong-reset-that-came-back). The first test now allows no reset.
