# keepers-4: a keeper that could not receive held its rooms for over 2 s

**Found by** a model that tested the second copy of each log.

**How it showed.** 8 of 10 one-way cuts cost 2.2 to 2.4 s.

**Cause**, traced in the simulator. A gateway that hears nothing still beats, which keeps it on the rolls. After 1.2 s it goes out, and says so in one beat.
That beat is padded, since the gateway has found no way to a sibling, and every other unanswered beat has a long header. A judge took a padded beat with a long header
for a dial of an unknown version. The next beat's stamp was stale, so the judge waited for 1.3 s of silence.

**Fix.** A judge looks for a beat before it negotiates. And a beat that says that its sender has gone out counts whatever its stamp, if it is later than the last that counted. So a real loss costs 300 ms.

**A wrong guess.** The stale stamp seemed to be the whole cause, and curing it alone passed the test. The trace showed stamps of 1.5 s where 1.2 were expected.

**Tests.** `a_room_whose_keeper_sends_but_cannot_receive_works_again_within_two_seconds` failed before. The one after it loses every other beat, and fails without the second cure.

**Its script** gave 1.2 to 1.3 s in five cuts, as its control did.

**Cost.** None is expected. Not timed. A judge of 0.2.0 has both faults.
