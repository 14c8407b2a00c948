# Late calls are in shared memory before they return

## The problem

An old process posts or publishes after its hand-over, and the call returns. The successor then finishes that stream, and the FIN passes the item, which is still in the
old process or in a socket ([parked-1](bugs/parked-1-fin-passes-late-messages.md)). If the old process is killed, the item is lost. [The fence](calls-in-a-take-over.md#the-fence)
had endings wait for the old process, and [caused seven bugs](bugs/freezes-1-to-7-the-fence.md), all from the waiting.

## The options

Only the last was built. The others were weighed on paper.

| option | why not, or why |
|---|---|
| Write to the line before the call returns, and have an ending drain the socket | A post can neither wait nor be refused, and a stock buffer takes a few hundred small messages. One tick to 50,000 phones would reset nearly all their streams, or spill into the old process, where the race is back. |
| One file for all old processes, with `O_APPEND` | It gives one order. But a kill can cut a write short, and the next writer's item would lie behind the torn one. |
| A mapped ring | No system call for each item. But it must be as large as the most that may wait, which is half of the budget and one message of any size. |
| **A memfd for each old process, with three marks in a mapped page** | Chosen. An item counts once `written` has passed it, so a kill tears nothing. An ending that finds nothing new makes no system call. |

## How it works

- The old process writes each item with `pwrite`, and then calls the line to have the successor read on. A server that lacks the log, as after a roll-back, refuses that call.
  Nobody will read the log again then, so the rest goes by the line, as before, and none goes twice.
- Each item has the boot clock's time, and the reader merges the logs by it. My first version had an ending read the other logs first, which [was no order](bugs/ledges-2-logs-without-an-order.md).
- A driver reads as fast as groups have room, and a thread of its own does every 50 ms, for a writer that is paused or dead. A lock (flock(2)) tells when the log is over.
- A finish, a close, a join, a new writer or a drain's close first reads all logs to their ends, on the caller's thread. The items join the connections' own queues and the groups'
  own logs. There is no second queue and nothing is held, which is what went wrong with the fence.
- A full group takes what such an ending fetches. The reader then stands in that group's line for as many bytes before it moves `released`, by which the old process counts its room.
- The successor can serve before the old process knows of the commit. So after the last records, each call copies its connection's queue to the log. Calls between a worker's records
  and that moment [get records too](bugs/relays-2-post-after-the-last-records.md). If the take-over is abandoned, nobody reads that log, and the queue still has everything.
- From a second take-over's last round until its outcome, neither process reads. An ending in that time queues a mark with its stamp, and whoever serves afterwards puts the
  earlier items ahead of it in the queue. A member's finish that must follow a publication to its group [has a stamp](bugs/relays-4-heard-after-a-finish-in-the-freeze.md), and resets a stream whose member the successor has not brought back.

## The checks

The nine scripts that broke the fence each passed one run on real processes, and so did parked-1's script and its control. Seven scripted scenes and one test on real sockets failed without the log.
After the fixes of ledges-1 to 11, two runs of that tester's soak, with 96 processes, kills, pauses and failed deploys, found nothing wrong.

## The cost

- One `pwrite` for each late item, and two `pread`s. While it waits, an item is in memory twice, and the file's copy is in no budget.
- While an old process lives, each ending takes one more lock, and that thread wakes 20 times a second. Otherwise a queued call has one more load, and an ending two.
- One descriptor for each old process that lives, and one thread while any does.
- A publication that waits for room holds up its own process's later items. Other processes' items [pass it](bugs/relays-1-full-group-holds-other-logs.md), up to an ending.
- None of this was timed.

## What remains

- 0.2.0 has no log, so the race stays to it and from it. Without `memfd_create`, or under a limit on the size of files, where a write would raise SIGXFSZ, a take-over is refused.
- A member that finishes in a second take-over's last round, while an older process has unread items, can hear what its own process publishes until the group is saved.
- A successor's own posts can still pass late ones. Only endings read on.
- Two old processes in different time namespaces are ordered only to within their clocks' difference, which a take-over allows to be 50 ms.
- Over 16 MiB of late posts for one connection can overflow its queue, and reset the stream ([ledges-10](bugs/ledges-10-late-backlog-resets.md)).

## Since then

Nothing goes by the line any more, and a failed write refuses the call. [The seal's entry](the-seal.md) has that and three other cures.
