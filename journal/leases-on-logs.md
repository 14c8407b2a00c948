# Leases on logs

## The problem

[A seed showed](checks-of-0.3.0.md#a-lost-log-and-a-gateway-that-hears-of-it-late) that the shards had dropped an invariant of the old design: *nothing that is published after a log has begun is sent to an earlier one.*
All three copies of a log ended, and the next log greeted a member. A gateway that had not heard of that still sent to the old leader. What it sent was then in doubt, and
[could go to no other log](a-lost-homes-messages.md#what-cannot-be-saved). Its senders got an error, but the new member lacked messages with no error.

## The design

- A gateway sends a command only if that was submitted within 1.8 s of a time at which the plan had not lost the log. Later ones wait in its queue, and so can go to the next log.
- **A renewal of the plan shows such a time,** and gateways already asked for one every 600 ms, for moves. Now those that take no part in moves do too.
- **With no majority, a commit shows it.** When a third of the lease is left, the gateway has the leader commit an empty entry. Every copy of that epoch has then answered, and one of them stays a copy until it has ended.
- The planner begins the next log once every member reports a plan in which the last is lost, or 2 s after it saw that itself. So only a silent member makes it wait. A starting gateway is not ready meanwhile.

The lease covers a command by when it was submitted, and not by when it is sent. So commits that outlast a lease slow a queue, and never stop it.

## The options

In the log's simulation, 100 seeds of each mode: how long others' commands waited, at the median and at worst. A change of the frames changes what a seed plays, so these are like samples and not like pairs.

| | `overload`, ms | `rolling`, ms | `stalls` over 3 s | What else |
|---|---|---|---|---|
| No lease | 2,434 and 3,537 | 14 and 17 | 8 of 1,200 | The loss |
| By commits alone, for 2 s | 2,766 and 4,525 | 21 and 25 | 11 of 1,200 | A quiet shard's first command takes two commits. |
| For 2.4 s, asked for earlier | 2,687 and 4,426 | 19 and 25 | 8 of 1,200 | A power cut's lost logs missed their 3 s in one seed. |
| For 8 s, and no wait if all know of the end | 2,534 and 3,861 | 17 and 24 | 11 of 1,200 | They always missed it. With links 6 s behind, an evacuation never ended, since a move's barrier took two commits. |
| **By a fresh plan or a commit, for 2 s** | **2,422 and 3,313** | **14 and 16** | 4 of 500 | Kept. `one`, `two` and `zone` did not change either. |

No single length would do for commits alone: a short one costs every slow commit, and a long one every power cut. The plan comes by the control thread, which neither an overload nor a full link delays.

On real processes, [a cluster before and after the lease](figures-of-0.3.0.md#after-the-lease-on-logs) showed no cost in delay or CPU, in three valid pairs of runs.

These options were only reasoned:

| | Why not |
|---|---|
| A lease from the link's pings | A deposed leader on the gateway's side of a cut answers them. |
| From all three copies, directly | One cut link to a follower would stop a gateway that works today. |
| From the plan alone | Rooms must go on without a majority. |
| The next log waits until every member knows | One dead machine would hold it up until an operator came. |
| Send at once, and later work out by the new log's age what the old one cannot have had | A clock that had stopped would send a message to two logs, which is worse than the loss. |
| Reset the next log's members when a message turns out to be in doubt | It would deliver nothing, and reset members who lack nothing. |

## What the second reader found

- A restarted gateway was ready while the planner waited, so its first members would have got code 3.
- A worker judged the lease by the clock of its round. Paused in between, it would have sent another thread's later command. It now reads the clock under the stripe's lock.
- Both sides used the same 2 s, with no slack.

## What it rests on

The gateway's clock must run while it is paused, and a copy that an operator has removed must really have ended. Otherwise the senders get an error, the message is in no log, and [the next log's members are reset](bugs/admitted-13-stopped-clock.md).
No other promise rests on this lease.

With no majority, a shard that has been quiet for 1.8 s takes two commits for its next command.

## Tests

`the_next_logs_members_hear_a_gateway_that_learns_late_of_a_lost_log` now passes, and waits until the next log has greeted its member. The stories of nodes begin with a fresh plan.
The log's simulation renews each gateway's plan from its admission on, as the product does. Of 300 seeds of `stalls` and of `overload`, just those fail that failed with no lease.
Our first model renewed all gateways together, so a new one had no lease for a while, and one seed of `one` waited 56 ms.
