# handsets-3: streams that poll in slow frames share by their order in the loop

**Found by** a model that tested the clients. **It is open.**

**How it shows.** With frames of 100 ms, 30 equal uploads shared 60 to 1.

**Cause.** No room is held for a stream that is always late for its call, so a call only gives it leave to take an eighth of the window, or more. The first eight in the loop take all.

**A cure was taken back.** It gave each late stream its part of the window: seven eighths for the highest priority that wanted room, and one for the others, divided by their streams.
It is the commit "Give each stream that polls in slow frames its part of the window".

| Simulated, KB in 5 s | Before | Parts | Now, with [handsets-4's fix](handsets-4-higher-poller-gets-crumbs.md) |
|---|---|---|---|
| 3 higher and 120 lower | 1 and 6,610 | 3,855 and 579 | 726 and 5,670 |
| 3 and 20, the lower ones polled first | 85 and 5,243 | 4,248 and 1,256 | 93 and 5,990 |
| 30 equal ones: least, most and all | 7, 309 and 1,893 | 17, 161 and 1,401 | Not measured |

A model that tested it on real processes found that it [cured too little](surges-3-tick-among-pollers.md), and had caused [surges-4](surges-4-whole-write-loses-its-room.md), [surges-6](surges-6-absent-pollers-parts.md) and [surges-7](surges-7-poller-under-a-receive-limit.md).

We had taken the window for the room that is free when a frame comes, and a stream's place in line for its demand. Neither holds. A cure must probably hold room for late streams, or remember what each has missed.

**Test.** `equal_uploads_share_evenly_however_long_a_frame_is` is expected to fail.
