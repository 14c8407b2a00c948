# late-1: small posts that were behind starved their siblings

**Found by** a model that tested the latest fixes to streams, closes and take-overs.

**How it showed.** On 2 Mbit/s, a tick of 2,000 bytes that needed 20 kB/s got 3.4 and was reset, and downloads waited 7 to 9 s. It
was a regression from the fix of shares-1.

**Cause.** Any backlog of small posts had seven turns in eight, with no bound, so also one that could never catch up. A tick of
larger messages then had the very bug that the fix had cured for smaller ones.

**Fix.** That fix is undone. Its bug needs a tick above an even share, and `ddf82da` has it too. The new one hit ticks below
theirs. [The next fix](shares-1-late-tick.md) takes only from downloads.

**Test.** `small_posts_that_are_behind_leave_a_modest_tick_its_share`.

**Cost.** shares-1 was open again.
