# The async handles

## The problem

Most programs want streams that a task can await. The design allows only a thin layer over the
handlers' operations, which must keep Rule 3, never leave a waiter hanging, and hold 1.5 times the
phones of the best existing stack (25,800) on the same four cores.

## What was built

One handler, the bridge, files what arrives. Handles answer through the connection's queue.

| Question | Choice | Why |
|---|---|---|
| Where do unread bytes wait? | In an inbox for each stream, with credit deferred until they are read | Leaving them in the core would make each read a round trip to the worker, and lose them at a close. |
| How are they stored? | Joined into chunks of up to 32 KiB, and nothing when empty | A message costs one allocation. A million bytes in 10-byte messages hold under 1.4 MB. |
| Who returns credit? | The worker, at once for a small message whose reader waits. Otherwise the reader, when drained or at a quarter of the window | A small message then needs no operation. Leaving up to 1 KiB for the next arrival, as at first, let idle streams fill the budget until connections were refused. Waiting for a quarter alone would leave up to 8 KiB a stream counted against the memory budget: 3 GB at 400,000 streams. |
| How do callers wait for a stream slot? | A ticket in an ordered map, removed on drop | First come, first served, and a cancelled call leaves nothing behind and names no stream. |
| What bounds unaccepted streams? | The peer's stream limit, since a stream keeps its slot until its reader is done | No second limit to tune. |
| What bounds unaccepted connections? | Refusal in `admit` past the backlog | It is soft by the handshakes under way. A hard bound would end connections that the client already counts as established. |

These were reasoned, and tested for behaviour; their alternatives were not built.

One fault was found by reading and then by a test: a worker can refill an inbox as fast as a slow task
reads it, so that task never yielded. Reads then spent tokio's cooperative budget, which hung under
another executor's `block_on`, where nothing refills it. They now count their own streak, and yield after 128.

## Which threads run the tasks

`harbor_async` has 4 pinned workers on 4 cores, so its tasks must share those cores. Commit 94e04f9
has both layouts behind a flag, and a9aad87 removed the loser.

    cargo build --release -p moorline --example harbor_async
    referee harbor.toml --phones 39000 --duration 8 --workers 4 --gateway-cpus 28-31 -- harbor_async

The machine was a 32-vCPU EPYC guest whose other cores were compiling throughout (load 20 to 38), and
runs lasted 8 s. These are all the runs that finished at 39,000 phones or more after the core gained
its prefetching. The budget is p99 within 10 ms and p99.9 within 50 ms. Every run kept the promises.

| Tasks run on | Phones | p99 of each run, ms | µs a message | Within budget |
|---|---|---|---|---|
| **one tokio thread** | 39,000 | 3.2, 9.6, 5.7 | 12.8, 18.3, 18.6 | 3 of 3 |
| | 42,000 | 31 (invalid: the referee lagged) | 17.3 | no |
| | 45,000 | 14.4, 7.0, 21.8 | 16.4, 15.6, 17.2 | 1 of 3 |
| | 52,000 | 924, 710, saturated | 17.0, 16.9 | 0 of 2 |
| two tokio threads | 45,000 | 15.1 | 17.3 | no |
| four tokio threads | 39,000 | 12.5, 15.0 | 18.5, 18.0 | 0 of 2 |
| a pinned runtime beside each worker | 39,000 | 81 (invalid) | 17.9 | no |
| handlers (`moorline gateway`) | 39,000 | 2.9 | 16.6 | yes |
| quiche | 25,000 and 25,800 | 12.3 and 9.9 | 29.2 and 30.8 | 1 of 2 |

So the handles hold 39,000 phones, 1.5 times the best peer, in 15 KB a phone against the handlers' 5 KB.
Twice the peer was not reached.

One thread was chosen: it alone held the budget, and it is the plainest program. The evidence against
a runtime beside each worker is weak. It cost no less CPU and its tails were long, but the referee
found most of its runs invalid.

## Wrong guesses

- **That wake-ups would be the cost.** At 35,000 phones the task threads took about a tenth of the busy
  time and the workers the rest, two fifths of that in the kernel. No function of the handles passed
  1.5% of it. What is left to win is in the core and the socket calls.
- **That `SCHED_BATCH` would help,** by keeping a woken task from interrupting its worker. At 35,000
  phones it cut system time from 1.7 to 1.3 cores, but at 39,000 p99 was 685 ms.
- **That one thread saved a third of the CPU,** as its first run (12.8 µs) suggested and a9aad87's
  message assumes. Repeats gave 18 µs, like every other layout. Only the tails differ.

Not tried: gathering a room's members on one worker with `move_to`, as the handler gateway does, and
three workers with a core left to the tasks.
