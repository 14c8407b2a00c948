# tally-2: past half of the memory budget, rooms on an overloaded worker stand still

**Found by** a model that checked a record of clients against every promise.

**How it showed.** One worker served 3,000 phones that talked in rooms of 6 to 20, beyond its capacity, with the default budget. A
room's stream got nothing for 32 to 76 s, while echoes waited 3 s at most. With a budget of 12 GiB, or 2,000 phones, rooms too
waited 3 s at most. ddf82da gave 32 s. The generator called all these runs invalid for its own lag, and a second recorder saw 15 s
against 4.8.

**Cause.** By reading, `Limits::now` cuts a log's bound at once from 16 MiB to 544 KiB at half of the budget, and to 32 KiB at
three quarters. A longer log then wakes no publisher until its slowest member has drained it, at the worker's pace, and that
member is excused as delayed by us. Members at the head get nothing meanwhile.

**Fix.** None is in. We tried letting a log above its bound take in half of what it frees, paid as each publisher is woken, with shorter messages passing
a long one. On the real gateway the longest wait went from 14 to 37 s in five runs to 9 to 38 s in ten, eight of them under 20. A relay's message is a whole
window, and the room waits while the log earns it. That was not ready in time.

**Test.** `a_room_goes_on_while_its_log_shrinks_…` is expected to fail.

**Cost.** None.
