# Late calls stay, and the seal was rejected

## The problem

A replaced process may still post and publish after its commit. Those *late calls* go through [a log in shared memory](late-calls-in-shared-memory.md),
and six known issues came from it: parked-1, batons-4, relays-3, relays-4, ledges-10 and known-4. A review proposed to delete them all with a *seal*.
The old process would finish its work before the commit, and every call after it would be refused.

## What was measured

A model built the seal on 5c980406, and played real processes with up to 65 phones, on loopback and three shared cores. Each scene ran once.
[The patch](the-seal.patch) is kept. Cells give messages lost, connections ended, failed deploys and the worst added delay. Counts of zero are left out.

| Scene | Deploys | Late calls | Seal |
|---|---|---|---|
| Chat, 10 ms store, old process paused at times | 147 | 135 ms | 92 ms (19 lost with a near-plain refusal) |
| Chat, 200 ms store | 40 | 213 ms | 213 ms |
| Chat, 3 s store | 8 | 117 ended, 1.0 s | **8 fail, 832 ended**, 1.0 s |
| … committing anyway | 8 | | **202 lost**, 122 ended, 1.0 s |
| … giving tasks nothing new until their work runs out | 8 | 3.0 s, with a hold of 4 s | 3.0 s |
| … and killing the replaced process | 6 | **173 lost**, 80 ended, 1.0 s, with the hold of 1 s | 3.0 s |
| One task never ends | 5 | 1 ended, 209 ms | **5 fail**, 1 ended |
| Handlers with groups, five unsaved | 40 | 200 ended, 81 ms | 200 ended, 82 ms |
| … and 11 successors die late | 21 | 50 ended, 94 ms | 105 ended, 91 ms |
| Handlers whose thread stores for 200 ms, then publishes | 40 | 12 ms | **809 lost**, 9 ms (none lost with two new hooks) |
| Ticks that stop in `pause`, 21 successors die | 41 | 29 ms | 53 ms |
| A thread relays a backend's feed | 40 | 15 ms | **3,480 lost**, 26 ms |

- A busy server does not settle. While ended tasks finish, others begin. Withholding work settles it, but then every stream waits for the slowest request.
- `Gone` stops being final. A ticker that stops at `Gone` fell silent for all ten phones after a failed deploy.
- A program that follows the manual loses messages in silence. `Gone` also means that the player has left, so programs write `_ = poster.post(..)`, which still compiles.

The seal would have given a replaced process that may be killed, and no need for `memfd_create`. It was not played with declined handlers, clusters or thousands of connections.
The runtime's take-over tests timed out on it, after 71 passes and 34 failures, which nobody examined.

## What was done instead

| Issue | Cure |
|---|---|
| parked-1 | Version 3 is gone, and nothing is sent by the socket. A call is in the log before it returns, or it is refused. |
| batons-4 | The log marks its last finish of a member. A publication first reads on if that is unread. It takes one lock while an old process lives, which was not timed. |
| relays-4 | A finish that must wait for late publications closes its group until the take-over's outcome. |
| relays-3 | Such a finish names its group in its record, and the successor seats the member from that. |
| known-4, ledges-10 | [Limits](limits-of-take-overs.md). |

**A failed write is final.** Refusing only that call would let the next one in behind a hole, for a caller that ignores errors. A call in the freeze is queued
before it is written, so its caller can get `Gone` although an abandoned take-over then applies it. That takes a kernel that is out of memory.

**The first patch for batons-4 would have refused most deploys from 0.2.1.** It added a mark, and the reader refused a file that was shorter than its marks,
as 0.2.1's empty log is. The scripted take-overs have no file, so they passed. `a_log_with_fewer_marks_is_inherited` now shows it.

**What is left.**

- 0.2.1 has none of these cures, so the four can still show in a deploy from it or to it. This release still takes the items that 0.2.1 sends by the socket behind
  a failed write, since refusing them would lose them. Message 12 can go in the next release.
- A publication in `Service::on_taken_over` comes before the logs may be read. By reading, a member that the old process finished after its last records can hear it.
- A member that `restore` has not rejoined is still reset if it is finished after the last records. The successor has kept no messages for it, so a FIN could be a lie.
