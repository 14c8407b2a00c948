# tally-2: past half of the memory budget, rooms on an overloaded worker stand still

**Found by** a model that checked a record of clients against every promise.

**How it showed.** One worker served 3,000 phones that talked in rooms of 6 to 20, beyond its capacity, with the default budget. A
room's stream got nothing for 32 to 76 s, while echoes waited 3 s at most. With a budget of 12 GiB, or 2,000 phones, rooms too
waited 3 s at most. ddf82da gave 32 s. The generator called all these runs invalid for its own lag, and a second recorder saw 15 s
against 4.8.

**Cause.** `Limits::now` cuts a log's bound at once from 16 MiB to 544 KiB at half of the budget, and to 32 KiB at three quarters. A longer log woke no
publisher until its slowest member had drained it, at the worker's pace. A member's place in the line also kept the length of its first refused message,
although a relay's grows to a whole window, so a little room woke them all.

**Fix.** A log that a review finds above its bound earns half of what it frees, and pays for each publisher as it wakes it. Half of that is kept for the first
in line, and shorter messages may pass with the rest. The line knows each member's latest length. Nothing is earned while a member that keeps the log full
collects strikes, since it would need twice as long to catch up.

**What failed.** Each of these passed the scripted tests of its time.

- Charging a publisher when it came. On an overloaded worker that takes many reviews, each of which offered the same room to the next. The log then owed
  up to 490 KiB, and the real gateway's rooms waited 33 s against 28 before.
- Strict order. All waited while the log saved up for one window of 128 or 256 KiB: 9 s against 36 in one pair of runs, but 66 against 37 in the next.
- Letting tasks pass too. One that polls again has several places, with old lengths, and eight of them got 2 to 10 turns. So tasks keep strict order.
- Having the gateway relay in pieces of 8 KiB gave 18 s beside that 9, in one run, and was not kept.

**Test.** `streams/group_room.rs`. Three of its tests failed before. The one for a blamed member failed with that rule taken out.

**On the real gateway** (2,000 phones, one worker, 1 GiB, a busy shared host) a room's longest wait was 14, 28, 33, 36 and 37 s before. With the fix it was 9 to 20 s in eight
runs, and 27 and 38 in two. The 38 ran beside the 14, and was not traced. Where we looked, at most 661 MiB were held.

**Still open.** A room waits while its log earns the shortest message in line, and the gateway's is 32 KiB. With the host so busy that members got 3 KB a second,
logs took nothing for up to 40 s, against 60 in strict order. `a_room_of_only_long_messages_…` is expected to fail.

**Cost.** Logs shrink half as fast, so the pressure lasts longer, and a publisher of long messages can wait longer than before.
