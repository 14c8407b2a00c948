# Take-over on the async handles

## The problem

A handler's state changes only in its turn, so the worker can save it between turns. A task's state is in its future, which
cannot pass to another process, and it runs beside the worker. What it has read, what it has sent and what it has saved must
be of one moment, or a byte is lost or repeated. Its inboxes also hold bytes that the core counts as read.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Tell each task to stop and hand in its state | The freeze would wake every task, 400,000 at Harbor's load, and wait for the slowest. |
| Checkpoints, with replay of what was read since | What was sent since cannot be taken back, and a replay need not send the same. |
| Wait until each reader is back in `recv` | A task that waits for a database or for the peer's credit never comes. |
| Saved bytes as an operation in the connection's queue | It orders them with sends, but not with reads, and costs a wake-up for each message. |
| **Pause between polls** | |

## What was built

A take-over is a cancellation. `pausable` wraps a task's future, and counts running polls in one atomic word. The pause sets a
bit there and waits for those polls alone, so it wakes no task. Every task is then at an `await`, where its saved bytes must say
how to go on. That is the rule of cancel safety, which async programs know already.

| Question | Choice |
|---|---|
| How does the successor get its handles? | From `accept`, `accept_bi` and `accept_uni`, so one piece of code serves new streams and old. Nothing records whether the predecessor had accepted one. Streams that it had opened come from `restored_bi` and `restored_uni`. |
| Whose are the saved bytes? | The listener's, a connection's or a stream's. With only a connection's, its tasks would share a lock and rewrite each other's bytes. |
| How does copying ahead see a change? | A send queues an operation anyway. A copy sets a flag, and the next read or `save` queues an empty one. So a copy may be torn, but never the last. |
| What if a poll blocks? | The pause gives up at the freeze's deadline, the freeze is abandoned, and the successor tries again. |
| When do restored handles exist? | From the commit. A `Connection` that was dropped with a stale copy would close the newer copy, which has the same key. |
| Do restored connections count toward the backlog? | No. 1,024 of them would turn newcomers away. |

## Tests

`tests/take_over` passes a server through seven processes with 1 to 3 workers, one freeze abandoned. Every answer depends on
saved bytes. Each of these faults was planted, and failed it:

| Fault | Seen as |
|---|---|
| Polls go on during the pause | Connections closed as "replaced" |
| Inboxes are saved empty | A wrong byte |
| A `save` asks for no new copy | A stale count. Busy connections hid it, so it has a test of its own. |

One real fault was found. A member that had finished, and was still owed messages, came back as a live one, and dropping it reset
the stream. Whether it has finished is the group's knowledge, and may change with no turn of the connection. So a drop now leaves
a finished member alone.

The record checker found a worse one. A peer that sent, was told "delivered" and closed lost its bytes if the task had not read them
before the pause: 237 of 14,330 confirmations. No worker has an ended connection, so nothing copied it. The fault's kind was to ask
the protocol what is still in use, and a stream that was read to its FIN and not yet acted on was lost in the same way. Now whatever
the application holds passes, and ended connections go with the listener's bytes. Letting their tasks run on in the old process was
not built: what they then publish or count would be lost.

## Left

- A restored connection that has ended does not count against the memory budget.
- A take-over in the middle of a loop outside the library, such as [tokio's `write_all`](bugs/k7-tokio-adapters.md), costs that stream.
- The successor starts a task for every stream at once, and messages wait for that. It was not timed at Harbor's load.
