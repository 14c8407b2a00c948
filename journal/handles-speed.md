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
