# When an old process may exit

## The problem

`hand_over`'s callback said "the successor serves", and every program took it for "exit now". Four things could still be in the old process:

| what | how we knew |
|---|---|
| Confirmed bytes in streams that stayed, which a task had yet to read or store | The prototype of `park` listed it as still to build. With the callback not waiting, `a_task_accepts_reads_and_stores_what_had_been_confirmed` fails: the backend never gets the record. |
| What those tasks and last calls had published | `a_group_takes_the_last_bytes_of_a_relay_…`, `a_relays_old_task_ends_…` |
| What they had changed in the state that was saved at the pause | By reading. Nothing could carry it. |
| What they had sent on connections of the process's own | `post` returns before a byte has left. `what_a_last_call_has_sent_to_a_backend_is_delivered` |

The callback did wait for handlers' last calls, and the process kept the port and the line's listener meanwhile. So one last call that hung
kept a crashed successor from starting again (`a_successor_can_be_restarted_while_…`). More waiting would have made that common.

## What it does now

At the commit the old process closes every socket, and calls `on_replaced`. Each worker closes its own before its last calls, in the same job,
so a call that hangs holds none. Then it waits, in this order, for the last calls, the tasks, the amendment, the publications and the dials.
Only then is `hand_over`'s callback called. `take_over/departure.rs` is that list.

## A task that never ends

| option | verdict |
|---|---|
| A deadline, after which the callback comes anyway | No. A store that is slow for a minute is the case in which the bytes matter most, and any figure is a guess about the application. |
| Cancel the task | No. That is what `park` was built to end. |
| Wait, hold nothing, and say what is awaited every 10 s | Chosen. The cost is a process's memory. A program that knows better starts its own limit in `on_replaced`. |

That is safe only if nothing waits for the old process in turn, which decided the next question.

## Reaching the successor

The prototype (patch 2 in commit 67a860a7) kept the take-over's line open, and wrote each publication to it from the publisher's thread.

| option | verdict |
|---|---|
| The open line | A worker or a task blocks in a system call for up to 10 s. Nothing is confirmed, so an exit of either process loses what is in the socket. It ends at the first successor, whose reader spins for ever once that has handed over too. |
| The open line, with each successor forwarding to the next | Each must then outlive all earlier processes. One stuck task would keep every later deploy's process alive. |
| Pass the open lines on with the sockets | It works, but a message that is half read must pass too. |
| **Call the line's listener again for each batch** | Chosen. That socket already passes from successor to successor, so the call reaches whoever serves. No process has any state about an earlier one. The thread that answers is the one that hands over, so a batch is wholly before a freeze or wholly after the commit. |

The answer is a count. The successor publishes as one more waiting task, for up to 50 ms a call, and the rest is sent again. The old process
holds 1 MiB, and past that `publish` gives `Full` and `publish_waiting` waits. Last calls pass that bound, as they pass a full log's.
One full group holds up the others' late messages. That lasts only until its slow member is reset, so there is one queue.

If the answer never comes, the batch may or may not have been published. It is not sent again, since a restarted server has new groups whose
members may have heard it. The listener's name ends in a random number, so a restarted server is never reached. `is_complete` is then false,
the log has an error, and `publish` gives `Full` from then on. `publish_waiting` has no error to give, and returns.

A publication carries its sender's slot, tag and stream, which a take-over keeps. So a member that has passed does not hear itself.

## The state that changes late

| option | verdict |
|---|---|
| `Listener::saved` gives the new bytes | The obvious use is to overwrite, which undoes all that the successor has done. And nobody has to call it. |
| `save` takes the state out, so that each call gives only what is new | A take-over that fails after the pause must then put it back. |
| **`amend(before, after)`, which `carry_over` demands** | Chosen. Both snapshots make the difference plain, and a program cannot leave it out. It is called only if they differ. |

It is a call and not a queue, so that no amendment can wait unread in a process that is itself replaced. Handlers get `Service::amendment`
and `amend`, since their `pause` has effects and cannot be called twice.

## Dialled connections

Nothing ties a `Client` to a server. Having the program name its clients would lose data by default, so every client of the process counts.

| option | verdict |
|---|---|
| Close them gracefully | The process may go on using them, and `close_timeout` would cut a slow backend short. |
| Wait until nothing is unacknowledged | A stream that always has something under way never gets there. `a_stream_that_is_never_idle_does_not_keep_the_process` |
| **Note each stream's offset, and wait for that** | Chosen. A finished stream waits for its FIN's ACK, and a dial for its handshake. |

The first plan was to see failures in the same polling. But a connection that delivers and closes between two looks cannot be told from one
that failed. So the connection counts `connections_ended_undelivered_total` as it ends, and the hand-over compares that with the commit's.

A first version flushed the dials only before the callback. A program that lets go of its stream, stores the record, drops its listener
and exits still lost it. Dropping a server that has handed over now flushes once more. That wait is bounded at 10 s, and skipped while
tasks hold streams, since the thread that drops may be the one that they need.

`each_confirmed_record_is_stored_published_and_counted_once` has all of it at once: 20 deploys 300 ms apart, a store of 1.3 to 3.9 s, and
processes that exit in the callback. Some 360 records each run reach the backend, the room and the shared count exactly once.

What a dialled connection has *received* and the program has not read is not waited for. It is the program's own to read before it exits.
