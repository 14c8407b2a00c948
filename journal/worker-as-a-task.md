# A worker as a task

## The problem

A request through the handles took three times as long as on quinn, and woke the client 8 times where quinn woke it 2.5
times. A worker had a thread of its own, so each end crossed threads twice for each request. On a virtual machine, waking
a sleeping thread costs more than the request's own work.

## Options

From `bench-handles`, one round, without link-time optimisation, on a machine with a load of 25 to 50. All three had
opening ready at once. [Beside quinn](beside-quinn.md) has the later figures.

| | runtime | a task | its own thread | quinn |
|---|---|---|---|---|
| Request, µs | current-thread | 36 | 104 | 31 |
| | multi-thread | 101 | 253 | 108 |
| 16 callers, thousands a second | current-thread | 101 | 35 | 83 |
| | multi-thread | 53 | 62 | 29 |
| Datagrams, thousands a second | current-thread | 195 | 83 | 219 |
| | multi-thread | 272 | 114 | 390 |
| Wake-ups a request | current-thread | 2.8 | 5.8 | 2.5 |
| | multi-thread | 4.1 | 7.4 | 2.6 |
| Packets for head, body and `finish` | both | 1.0 | 2.0 | 1.1 |

The task is the default, and `own_threads(true)` keeps the other. A server with several workers keeps a thread for each.

## Why the thread stays

Programs that follow the older documents block their runtime, drop it before their client, or use another executor. With
only a task, their connections would stop sending ACKs. So the thread remains, and *lends* its driver to the task. Both
call the same `step`. The thread takes the driver back when:

| Sign | Why |
|---|---|
| The task has not been polled for a watch period | The runtime is blocked or gone, or the worker is idle. The period is 15 ms. It once doubled to 250, [which left messages late](bugs/handles-5-blocked-runtime.md). |
| The task waits 2 ms for its turns, on average | The runtime is saturated, and ACKs would be late. |
| The worker asks to pause, or a socket is full | It has a crowd, where batching pays and a hop does not matter. |

After the last two it stays on its thread for 2 s.

After a step that received something, the task yields before it sends. The tasks that it woke then run first, so a reply
carries the ACK, and a head, a body and a `finish` share a packet.

## What it costs

- The watch is up to 67 wake-ups a second while there is traffic, and none while idle.
- A runtime that blocks can delay a connection by up to two watch periods, 30 ms, once in 2 s.
- tokio cannot be asked whether a runtime has an I/O driver, and panics if one that is missing is used. So no worker is lent in a
  process that has no epoll instance. If only another runtime has one, the message is printed once, and the thread carries on.

## Wrong guess

That the task alone would close the gap. With opening still a round trip to the worker, a request took 191 µs, 16 callers
made 2,200 a second, and a request left in 2 packets. Opening had to answer from published state first.
