# Streams that poll in slow frames share by their order in the loop

**Found by** a model that tested the clients. With frames of 100 ms, 30 equal uploads shared 60 to 1 (handsets-3). Beside 120 of them, uploads of a higher priority got 6 bytes a frame (handsets-4).
[The fix of known-51](known-51-pollers-starve.md) had caused the second.

**Cause.** No room is held for a stream that is always late for its call, so a call only gives it leave to take an eighth of the window, or more. The first eight in the loop take all.
The rest are owed a crumb, are called for that in place of their turns, and so never get more.

**Fix, of handsets-4 alone.** A late stream of the highest priority may take a quantum, whatever it was called for. `a_higher_priority_gets_more_than_crumbs_in_a_crowd` had 907 bytes before. Cost: none seen.

**A wider cure was taken back.** It gave each late stream its part of the window: seven eighths for the highest priority that wanted room, and one for the others, divided by their streams.
It is the commit "Give each stream that polls in slow frames its part of the window", and "Try leaving a higher poller room for its last write" mends the first of its faults.

| Simulated, KB in 5 s | Before | Parts | Now |
|---|---|---|---|
| 3 higher and 120 lower | 1 and 6,610 | 3,855 and 579 | 726 and 5,670 |
| 3 and 20, the lower ones polled first | 85 and 5,243 | 4,248 and 1,256 | 93 and 5,990 |
| 30 equal ones: least, most and all | 7, 309 and 1,893 | 17, 161 and 1,401 | Not measured |

A model that tested it on real processes found three new bugs:

- A higher stream whose write was taken whole left the line, and lost its room to lower ones that were polled before it (surges-4).
- One upload in frames of 50 ms, beside 30 in frames of 500, got 5% of an idle path where it had 53% (surges-6). Absent streams' parts go unused.
- Under a `receive_limit` of 64 KiB, a higher poller got nothing for 8 to 20 s in 3 of 7 runs (surges-7). That was not traced.

I had taken the window for the room that is free when a frame comes, and a stream's place in line for its demand. Neither holds. A cure must probably hold room for late streams, or remember what each has missed.

**Open**, with expected failures in `tests/streams/pollers.rs`: equal streams share unevenly, and a tick among them can stand for 3 s (handsets-3, surges-3). A higher priority that is polled last gets crumbs.
Beside tasks that await, pollers of a lower priority stand for up to 8 s (surges-5).
