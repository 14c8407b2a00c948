# deploys-1: a publication in the freeze closed the group's other members

**Found by** a run of deploys on real processes, in which one store in 2,000 took up to 2.5 s. A member that only listened,
and was always parked, was told "the server was replaced". It missed every later message of 873 streams. Runs without slow
stores never showed it.

**Cause.** A task that stays behind is not paused. If it published after the freeze's last pass over the queues and before
the group was saved, each idle member's queue got a `Supply`. The freeze takes any queued operation for a call that the
successor will miss, and has that connection closed. So one slow publisher could close a whole room. 0.1.0 paused every task.

**Fix.** A `Supply` only wakes a member. The group's record already says what that member is owed, so the freeze now
ignores it, and `ResumeReading` too. One that carries a member's end still counts, since an empty group has no record.

**Not chosen.** Closing the groups before the last pass. Handlers that run in that pass would get `Full`, and a publisher that
is preempted between the log and the queues would still come late.

**Test.** `a_publication_in_the_freeze_costs_no_member_its_connection`, in `moorline/src/tests/take_over_handles/members.rs`.
