# Peers that read were reset for delays that were not theirs (seeds-7)

**Found by** the simulator (`P5 needless end` in rooms, `P1 false outcome`), and traced by a model. A model that read the code had suspected the first. Both ends got an error.

| Seeds | Cause | Fix |
|---|---|---|
| Room 1600000876 at `151a6c0` | With memory short, a sender's share let 16 KiB be in flight. On a path of 60 ms that is less than the room said. The member kept the short log full, and was reset after 9 s. | A reserve. See below. |
| Room 926 at `494f3d9`, and 1041 later | On a busy worker a member's credit waited 20 to 45 ms for each turn, so it took 800 KB/s and fell behind. It was excused only if it was queued at the instant of an inspection, and for 3 s it never was. | A member without credit is also excused if its class, or one that goes first, waits over 10 ms. As before, [only at an eager reader's pace](overload-6-slow-hider.md). |
| 3200119632 at `494f3d9` | A phone's uplink slowed tenfold, and its ACKs queued for 1.1 s behind its own upload. Under memory pressure it counted as stopped after 1 s. | A peer that has been heard since an ACK became overdue has the full 10 s. It could always claim those by a long round trip. |

Room 3200001542 at `494f3d9` looks like the first, and was not traced.

**The undone fix** (bounds-2). We excused a moving member while its share set its pace: its window was larger, three quarters of the share were in flight, and its round trip was
at most 500 ms. A model that tested the fixes of the seeds' faults showed on real processes that it was worse than the bug. The members' logs make the pressure, the pressure cuts the
share, and the share excused them for good: 0 of 8 slow members were reset, their rooms were 50 s late, and 26 of 29 newcomers were refused. We had seen that a room would be slowed, and
had not seen that this keeps the memory short. A bound in time would only put the reset off. `a_far_member_does_not_hold_its_room_back_…` fails with that excuse. Its script was not run again.

**A second failed attempt** ([bounds-3](bounds-3-deploys-spare-a-slow-member.md), since fixed). The same model found that a successor's first review can excuse all of a slow member's inherited lag. Counting that lag as the member's own
once it has strikes failed `a_full_room_is_copied_before_the_freeze_…`, whose listener then never got its bytes. The excused part probably has to pass with the strikes.

**Wrong guess.** We first took the steady 14.5 KB in each round trip for a window that Keel failed to grow.

**The reserve.** We had rejected lifting the share of a member that holds its room up, since that spends the memory which is short. But only trying tells an eager
member from a slow one. So a connection whose member is blocked with credit and has a strike shares a sixteenth of the budget with its like, until the pressure
ends, and never beyond fifteen sixteenths. Nobody is excused: one that is still too slow is reset as before. The bug also showed with 60% held. Room 1189 passes.
Giving the reserve to every sender was rejected, since a download above the floor is reset after an outage of a second. A member on the reserve now can be,
and the reserve can bring the refusal of newcomers a sixteenth nearer. Where it is too small the bug remains, and `an_eager_member_is_not_reset_once_the_reserve_…` is expected to fail.

**Tests.** `an_eager_member_on_a_long_path_is_not_reset_…` and `a_far_member_keeps_up_…` in `streams/group_lag.rs` failed before the reserve. `a_reader_whose_acks_are_queued_…` in `streams/pressure.rs` failed before.
`a_member_whose_own_path_is_slower_…` shows that a slow one is still reset. The second fault depends on the phase of inspections, so its test in `group/slow_members.rs` covers
only the verdict. With rooms held to its scene (30 members, 60 ms, busy, a bound of 64 KiB), 3 of 120 failed without the fix, and 1 of 600 with it, for another cause. Counting only the member's own class left room 1041 failing.

**Cost.** A peer that talks and acknowledges nothing keeps its
memory for 10 s, not 1.
