# An accepted call takes effect once, whichever instant of a take-over it meets

## The problem

Testers, all models, found one fault in many forms. By its instant, a call was applied, copied, refused, dropped or sent late, or it ended its
connection. A refusal had to end the connection if the take-over was then abandoned ([parked-5](bugs/parked-5-failed-deploy-ends-connections.md)).
Groups had a cut of their own, outside the queues ([parked-3](bugs/parked-3-members-finish-in-the-freeze.md)). And nothing ordered a successor's FIN behind
its predecessor's late posts ([parked-1](bugs/parked-1-fin-passes-late-messages.md)).

`faults/take_over/calls.rs` now makes 27 calls at each step of a take-over, committed and abandoned, on a worker that is slowed a hundredfold.
Before the change, 23 of them went wrong at each of the last four steps of an abandoned one.

## The queue

Nothing is refused before the commit, so an abandoned take-over has nothing to undo. `Operation::passage` is the one list of what a commit does with
each queued operation: it passes, it is needless, or it cannot pass and its connection ends at both ends. That holds for the last records and for
what came after them. From the commit on, posts, publications and the FINs behind them follow, and other calls give `Gone`.

| option | why not |
|---|---|
| Keep the refusal, and hide it if the take-over fails | The caller has been told `Gone`, and has dropped what it had. |
| Let settings lapse | A lost `abort` or `set_receive_rate` is a wrong answer. |
| Let every call follow after the commit too | My first plan. But a task that gets `Moved` drops its streams and its connection, and a program may close all in `on_replaced`. Each would end what the successor serves. |
| Let a `finish` follow for ever | A feeder that finishes when its handler's channel closes would cut the successor's stream with a clean FIN. So it follows only until the old handler is dropped. A member's [goes on following](bugs/relays-5-late-finish-vanishes.md). |
| Pass a writer's sends as posts | A saved handler with a live writer has not saved where that writer is. Its connection ends, as before. |

## The fence

**It was built in c7952fda, and [undone](bugs/freezes-1-to-7-the-fence.md).** What follows is its design.

A successor's FIN or close must follow each post and publication that has returned in an earlier process.

| option | why not, or why |
|---|---|
| Take late items sooner | Done too, on a thread of its own. Alone, it only narrows the race. |
| Ask each predecessor before each FIN | Every FIN waits for a round trip, an idle predecessor that is paused fails them all, and each successor must inherit the list. |
| Have the old process dial before `post` returns, and look at the listener's backlog | A call that has been accepted does not pass to the next successor, and a paused successor's call looks the same. |
| A counter in shared memory | It needs a place for each process, and some way to see that one has died. |
| **A lock on a memfd that passes with the sockets** | Chosen. The old process locks from the time of its oldest undelivered call on. One `fcntl` says whether anybody owes anything from before now. The kernel ends a dead process's lock, and chains need no code. |

The others were weighed on paper, and none was built or timed. An ending that finds no claim goes on at once, as it always did. One that finds a claim
waits, with its connection's later calls behind it. After 2 s the connection fails, since its FIN can be neither sent nor put off any longer.

### After the fence

The note at its undoing proposed to hold back only the one stream's FIN. That cannot serve a member. It must get a late publication that was accepted before its FIN,
and none of the successor's later ones, which may stand ahead of that in the log. So the successor's publications would have to wait too, which is the fence again.
Two other designs were worked out on paper. The second became [the log](late-calls-in-shared-memory.md).

| option | what it gives | what it costs |
|---|---|---|
| A late call returns only once the successor has it | One mechanism less. A call that has returned also outlives its process. | `post` would wait for a paused successor, with the caller's locks held. A call in the freeze cannot wait at all, since `save` may need those locks, so that window stays. |
| The old process appends each item to a memfd before the call returns, and the successor reads on in it ahead of any ending | Nobody waits for another process, and no call is held. It is the one to try. | A system call for each FIN of an inherited connection. Full groups must take those items, and hold the old process back afterwards. Calls after the last records must be written at once, and be void if the freeze is abandoned. The socket stays for 0.2.0. |

## The cost

- A message or a closure in the last milliseconds before the commit now ends its connection. It used to get `Gone`.
- One more thread in a server that can hand over, and another after a take-over.

## What remains

- 0.2.0 takes only posts late. In a roll-back, another call after the last records resets its stream if it has
  one, and makes `is_complete` false.
- To and from 0.2.0, a FIN or a close can pass a late post or publication that is on its way.
