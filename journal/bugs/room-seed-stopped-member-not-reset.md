# A member that had stopped was not reset in time

**Found by** a model's sweep of fresh seeds: `--room` 179950450700044.

**How it showed.** With 65% of the budget held, a deaf member kept its room's log full for over 5 s of the gateway's running time.

**Cause.** Not the sparing of members that catch up, as we had guessed. Two older faults added up.

- Each pause of the gateway took four reviews' strikes from every member, even one that had given no credit long before it.
- A log within `backlog_max` was reviewed only once the budget's search had come round to its group.

Reviewing sooner then showed a third. A member that holds a short log up comes within 16 KiB of the others whenever it frees a segment, and one review at that moment
wiped all its strikes. `a_member_whose_own_path_is_slower_than_that_is_still_reset` had passed by the phase of its reviews.

**Fix.** A pause excuses no member that had stopped before it. A message that takes a log past 32 KiB has it reviewed if memory is short. It takes two reviews in a row to wipe the strikes.

**Tests.** `our_pauses_give_no_more_time_to_a_member_that_had_stopped_before_them` and `a_member_that_stops_while_memory_is_short_has_three_seconds_whenever_that_is`,
which failed before, and the seed.

**Cost.** Each message to an unwatched log of 32 to 256 KiB reads the endpoint's memory once more. Not timed.
