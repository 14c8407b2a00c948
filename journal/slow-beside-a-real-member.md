# A member is slow only beside a real member

## The problem

A cluster group took the head for its best reader, since that reader might be on another gateway. So bursts reset members that trailed nobody
([rooms-5](bugs/rooms-5-paused-home-resets-members.md), [rooms-6](bugs/rooms-6-burst-resets-the-only-member.md), [rooms-14](bugs/rooms-14-hall-resets-early.md)).
Local groups had the opposite fault: a member that trailed nobody could keep a log for ever
([crush-2](bugs/crush-2-slow-listeners-keep-all-out.md), [crush-3](bugs/crush-3-slivers-pin-logs.md)). Curing the first alone would have spread the second.

## The design

- A replica tells its home how many members it has, and where the furthest is unless that keeps up. The home answers with the others' sum and furthest. A report goes ahead of the
  first ack that would mislead, since a member past 4 MiB has only three reviews.
- A member that has all its strikes is spared if it holds nobody up, and its lag has shrunk by a sixteenth since it had half of them.
- Past five eighths of the budget, every member must take a sixteenth of its lag in its time, and the rest of its cursor's segment counts as kept.

Only this was built. The other options were judged by reading.

| Option | Why not |
|---|---|
| Excuse lag that comes in a burst | It needs a threshold for what a burst is, and misses a game server's own. |
| No strike in a review in which the lag shrank | Credit comes in steps, so the lag of a member that falls behind shrinks in about every other review. |
| Spare a member below its least lag so far | The first review can fall inside the burst, and that mark is never reached again. |
| Judge against the head while memory is short | Every reader of a long log would collect strikes, and a log earns nothing for its publishers while a member is blamed. So these reviews have a count of their own. |
| Charge each log to its slowest member's connection | The slowest member changes with every send, and may be on any worker. |
| Copy a short remainder into the stream, and free the segment | It resets nobody, but cures only crush-3. |

A sixteenth is below the 16% that the members of rooms-5 make up in 1.5 s, and lets 4 MiB shrink to the bound in about a minute. No other value was tried.

## With 0.2.0

An old replica counts as one member that keeps up. An old home gives no answer, so each gateway judges its members among themselves. Until that home is replaced, a slow
member that is alone on its gateway slows the room's publishers once 16 MiB wait. One that has stopped is still reset.

## Cost

Not timed. Each ack looks through the roster until it finds a member that keeps up.

## Both rules were later narrowed

Each had changed a promise of 0.2.0 further than its bug needed.

| Rule | Now | Why the rest stays |
|---|---|---|
| A member that catches up is spared | Only in a cluster's group. A local group knows its own lateness, and has 0.2.0's rule: `a_member_that_trails_for_its_whole_time_is_reset_although_it_is_catching_up` | 0.2.0 also promised that lag of our own making does not count. A replica gets the same entries at the same times whether its home paused or a game server did, since entries bear no time. So it can keep only one of the two promises, and keeps the one that resets nobody wrongly. |
| A member must take a sixteenth of its lag | Only while newcomers are refused: `a_member_that_reads_and_trails_nobody_is_not_reset_while_newcomers_get_in` | 0.2.0 promised a reset there for a member that keeps publishers waiting, and a log of over 32 KiB does. |

Both tests failed before. The rooms' checker has lost its excuse for a reader whose window the room outruns.
