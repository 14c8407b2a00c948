# The speed of the async handles

## The problem

With one worker, `harbor_async` took 1.4 times the CPU of `moorline gateway` for a message, and 10 KB a phone against 4 to 5. In a deploy,
[parked streams](parked-streams-cost.md) had a worst wait half as long again as 0.1.0's, and 14% more CPU.

## A deploy's wait

I expected the census: holding tasks back visits every connection four times while everybody waits. Times at 8,000 phones said otherwise:

| step | ms, in three deploys |
|---|---|
| Holding back | 14, 10, 5 |
| The freeze | 14, 16, 17 |
| From the commit until the successor's last task has started | 108, 114, 154 |

So I left the census alone. The successor's accept loop put every connection's task in the runtime's queue at once, and a message waited
behind all of them, although only one phone in eight sends in that time. Now a connection for which something has come is accepted first.
After each 128 quiet ones, `accept` waits for an empty task that it has put in the same queue. So the queue stays short, with no timer and no
guess at the machine's speed. A fixed pace would have been too slow on a large machine, and too quick on a busy one.

## Wake-ups

The worker woke each task by itself. That is a system call, and on a shared core tokio's thread then ran one task and slept again. Merely
putting the wake-ups off to the step's end cannot help, since the first still preempts the worker. So one *courier* task wakes the rest from
inside the runtime, and asks for their memory ahead. Tasks of another executor must not hang if that runtime is blocked. So the worker takes
back what is left at its next round, and gathers only while it is pausing between rounds, when that is at most half a millisecond away.
At first the courier was one lasting task. A test that waits for its runtime to have no tasks then hung, so each batch now starts its own.

## The end of a turn

Every turn took the handles' lock and touched six cold lines, to copy out limits that seldom change and statistics that few read. The bridge now
remembers the limits that it has published, and the statistics are seven words that it only stores.

Two of the statistics also visited every stream. I first counted them only once somebody had asked, and updated a server's other figures once a
second. That was taken back, since a program that asks once would read wrong figures. The commit "Update a server's statistics once a second until
somebody asks" has it. The streams now keep one more total and a count, so every figure is exact and none needs a visit.

## What each change gains

Three rounds on a 32-core virtual machine, several runs side by side on cores of their own. The first round was short of CPU.

`bench-deploys`, 20,000 phones and two deploys on 6 cores. Each row adds to the one above, and the last also has the core's speed work.

| server | worst wait in each deploy, ms | CPU, s | CPU with `RUST_BACKTRACE=1` |
|---|---|---|---|
| 0.1.0 | 436, 439; 263, 177; 211, 250 | 48.6, 36.0, 38.1 | 49.5, 37.8, 38.0 |
| Parked streams, before | 648, 443; 370, 384; 345, 334 | 44.4, 35.8, 36.5 | 47.6, 39.8, 40.5 |
| The busy are accepted first | 176, 225; 93, 78; 95, 89 | 47.0, 36.3, 36.7 | |
| The courier, and no lock at a turn's end | 124, 131; 49, 42; 85, 77 | 42.3, 30.2, 31.1 | |
| **Now** | **141, 147; 55, 37; 52, 71** | **41.5, 29.4, 31.2** | 44.4, 33.5, 33.0 |

**Parking itself never cost CPU.** The machine had `RUST_BACKTRACE=1`, and the server's `?` turns each task's `Moved` into an `anyhow` error, which
then takes a backtrace: 160,000 in a deploy. That is 7 to 11% here. Without it the two were level.

`harbor.toml`, one worker and its tasks on one core, plain sockets on the wire, 13,000 phones for 12 s:

| server | µs a message | p99, ms | KB a phone |
|---|---|---|---|
| `harbor_async`, before | 16.8, 16.7, 15.9 | 92, 88, 78 | 10.5, 10.2, 8.6 |
| The courier | 16.6, 16.3, 14.8 | 127, 99, 42 | 11.0, 10.0, 8.9 |
| No lock at a turn's end | 16.2, 15.8, 14.3 | 71, 84, 24 | 10.5, 10.2, 8.8 |
| Smaller tasks, a heap faulted ahead, the allowance asked for ahead, and the core's speed work | 16.1, 15.7, 14.5 | 116, 52, 47 | 9.7, 9.4, 7.7 |
| **Statistics without a visit** | **15.5, 14.7, 14.2** | **12, 23, 24** | 9.7, 8.9, 7.7 |
| `moorline gateway`, at that commit | 12.8, 12.3, 12.3 | 4.5, 2.0, 2.0 | 4.5, 3.2, 2.4 |

The changes of the fourth row were not timed apart, and together they gain only memory.

## What is missed

[The tail was traced later](handles-tail.md), and the guess below was wrong.

- **85% of the handlers' phones.** A message takes 1.16 to 1.21 times the handlers' CPU, but 13,000 phones are over the delay budget, and at 17,000 the p99 is
  over 120 ms. The handlers failed at 23,500. Neither capacity was searched for. The tail is not traced. My guess is the three threads on one core, as
  [an earlier trial](beside-quinn.md#harbor-on-the-handles-missed) suggested. The next step is to run the tasks on the worker's thread, between its steps.
- **6 KB a phone.** It is 5.2 to 5.7 KB more than the handlers. Each of eight streams has a task of at least 256 bytes, an inbox of 96, a link of 128 and a writer of 64.
  That alone is 4.3 KB, so the target needs idle streams without tasks.
- **quinn.** These are the two quiet rounds, on a current-thread runtime and then on a multi-thread one:

| | Moorline | quinn |
|---|---|---|
| 16 callers, thousands a second | **58, 57**; 45, 44 | 98, 93; 37, 35 |
| 32 datagrams in flight, likewise | **161, 167; 152, 164** | 215, 212; 198, 201 |
| A request, µs | **171, 161; 147, 143** | 155, 144; 131, 135 |
| `open_bi`, µs | **1.5, 1.3; 1.4, 1.5** | 0.25, 0.23; 0.33, 0.32 |

Under callgrind a request takes about 20,000 instructions at each end. No function has over 6%. Filing a stream that is not plain, the queue and the allocator are
the largest parts. `open_bi` once took 0.43 µs, and I have not found what changed.

## What failed

| attempt, on a busy machine | result |
|---|---|
| Asking ahead for the statistics, the inboxes and the writer before every turn | 15.6 µs against 15.8. The stall moved into the prefetch. The commit "Ask ahead for what a turn shares with the handles, and spare a member's writer its offsets" has it. |
| A worker that is a task yields by waking itself | Callers 95 and 114 against 130 and 132, datagrams 326 and 213 against 411 and 355 |
