# Our own backlog ends no stream

## The problem

A surge filled the budget with bytes that waited for the worker, and the largest holders were ended: 309 of 400 talkers on 1 MiB ([known-44](bugs/known-44-full-budget-ends-streams.md)).
[Making peers wait](waiting-for-memory.md) cured that and caused hangs.

We had guessed at whole windows of unoffered bytes. A trace of the evictions showed 1.7 to 5.4 KB unoffered, and up to 5.6 KB behind gaps that our drops had made, in a buffer of 16 KiB. The scheduler already
keeps a backlog from growing while memory is short. What was left passed the floor by a few hundred bytes.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Shrink the buffers before ending anything | It would pass that test, and not save a phone whose whole window waits. |
| Offer the largest backlog at once, in place of ending it | The memory is freed by our own work, but whoever sends most gets the worker, and every other stream waits. |
| Spare the backlog's own streams only | It still counts, so a bystander with one half message is ended in their place. |
| Do not count it at all, and let credit bound it | A peer can cause the overload, and has 8 MiB of credit on each connection. A killed process loses every stream. |
| **Do not count it, up to each connection's floor and half of the budget more** | Kept. [The rules](../crates/moorline-core/src/memory/README.md#our-own-backlog). |

Half is what a backlog can reach before the scheduler begins to drop its datagrams.

## Why it cannot deadlock

The change withholds no credit, refuses no packet and orders nobody. It only leaves out evictions, so it adds no wait. What remains to show is that no wait relied on those evictions. Each kind of excused byte is freed, or
loses its excuse, by our progress alone:

| Excused | Until |
|---|---|
| A datagram that waits for a turn | That turn, which the scheduler gives whatever memory is held. |
| A byte that has not been offered | Its offer. Its stream has an event, and each turn offers each such stream a piece. The handler then takes it, or it is the application's and counts. A byte that a receive rate holds is not excused. |
| Bytes behind a gap, and a stream that waits to send | At most 10 s after the worker was last late or dropped a packet. A stream without credit is not excused. The rules for peers that have stopped, at five eighths, are unchanged and count every byte. |

None of these steps needs free memory: a sender's share is never under 16 KiB, and a connection hears a datagram in each turn. So either the worker stays behind, which is the overload itself and ends no stream,
or within 10 s of its catching up the old rules judge all that is left. Nothing is kept about a connection, so a move or a take-over has nothing to forget.

## Figures

Real processes on a busy machine. 600 phones send 40 echoes of 400 bytes a second to one worker with 8 MiB. For 10 s it is stopped for 200 ms and let run for 3, by turns.

| | Streams or connections ended for memory | Held at the end of that, MiB | Longest wait, s |
|---|---|---|---|
| Before | 158, 96, 175 | 4.3, 6.6, 4.2 | 3.4, 3.0, 6.1 |
| After | 0, 0, 0 | 8.8, 12.0, 6.5 | 4.2, 6.5, 4.2 |
| After, never stopped | 0 | 0.3 | 0.01 |

The five scripts that broke waiting for memory give what they gave before, in one run each: nothing hangs, and the three with a paused application still lose connections, with an error.

## What it leaves

- **Bytes that the application leaves unread still end connections**, and so do those that a task on the async handles has yet to read. No existing call says "paused" in a way that credit can honour:
  `defer_credit` and `set_receive_rate` leave the peer a window on each stream. `senders_wait_before_any_unread_byte_goes_for_memory` needs less connection credit than the budget, returned on reading. That is `receive_limit`,
  and by default it would [deadlock on half messages](one-score.md). The test stays an expected failure.
- What waits in the queues from other threads counts in full.
- While memory is short, a post behind `backlog_max` resets its stream, however late we are.
- A reader that gives no credit for a second is reset at five eighths, even if our backlog took the budget there. Otherwise a stranger's gaps could keep newcomers out of a worker that is only a little late.
- Phones that never read (known-58) are not helped or harmed: 5,000 grew the process by 354 MiB before and 355 after, on a budget of 256, in one run each.
