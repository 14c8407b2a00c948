# tally-3: repeated deploys starve a full room's publishers

**Found by** a model that checked a record of clients against every promise.

**How it showed.** With a budget of 2 MiB and repeated deploys, senders in full rooms waited 14, 17 and 43 s, against 6.7 s
without deploys. Nothing was lost.

**Cause.** A group's record said who waited for room, but a successor only had their bytes offered again. They formed a new line in the order of their
connections' turns, so with deploys closer than a round of the line, some seldom reached its front. Those that had been woken, tasks, and members that
get no messages were not in the record at all.

**Fix.** Members are saved in the order of the line, and a successor puts them back in it. A task takes the place of the member for which it publishes.
Readers of version 1 never relied on the order. A task that publishes through the `Group` has no
name, and goes to the back. So does what the log had earned: it begins again.

**Test.** `the_publishers_of_a_full_room_get_in_by_turns_…` in `faults/take_over/rooms.rs`. Eight speakers had 1 to 9 turns before, and have 4 to 6.
The finder's script was not at hand, and our load of real processes did not show the bug.

**Cost.** A byte for each member while its group is saved.

**What is left.** `tasks_that_publish_through_the_group_keep_their_places_in_line` is expected to fail. Its eight speakers get 3 to 9 turns, and are within two of each other without deploys.
