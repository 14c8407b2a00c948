# The tail of the async handles

## The problem

`harbor_async` [missed the delay budget](handles-speed.md#what-is-missed) at 13,000 phones on one core, although a message took only 1.2 times the handlers' CPU.

Unless a section says otherwise, figures are from a 32-core machine with a load of 50 to 70. Each pair ran at the same time, on a core each, so compare only within a pair.
In most runs the load generator lagged too, so they show causes and not capacities.

## Two wrong guesses

We recorded `sched_switch`, `sched_wakeup` and a profile of the gateway's core, and looked at each spell of 20 ms without idle time.

| guess | what the trace said |
|---|---|
| The kernel's time slices between the worker, tokio's thread and the tick thread | With the core 70% busy, a thread that could run waited 0.6 to 0.7 ms at p99. We wrote a worker that yields its core, and then had no reason to time it. |
| Huge pages, since the handles' heap grows twice as fast | Clearing one takes about 8 ms, and was a quarter of the spells at 70%. But that thread is nearly always preempted within 0.6 ms. With nice 10 or another slice for it, p99 was 4.8 to 8.6 ms, against 5.4 and 10.6. Not kept. |

The commits "Try a worker that gives way to its tasks, and one that acknowledges before they run" and "Try a longer slice and a lower priority for the thread that faults ahead" have them.

## The cause

At 83% busy the trace had two states. In 200 ms:

| | tokio's thread ran | its time | the worker's | idle |
|---|---|---|---|---|
| Usually | 300 times | 13 ms | 120 ms | 40 ms |
| For up to 2 s on end | 1,600 to 3,400 times | 26 ms | 147 ms | none |

The worker gathered wake-ups for its [courier](handles-speed.md#wake-ups) from a *pause* until a *sleep*. One empty round is enough for a sleep. If a burst came next, the worker woke
each task by itself, and each took the core for 6 µs. That filled the core, so the worker never caught up, and so never paused. Nothing but a lull ended it.

Now a worker gathers whenever it has 16 connections and is not itself a task. That is one piece of state less. A step that wakes only one task needs no courier.

| phones | p99 before, ms | after |
|---|---|---|
| 11,500 | 42 | **4.1** |
| 12,500, which is 90% of the core | 46; 66 | 43; 13 |

## Senders were never gathered

The core woke a task that waited for room or for `delivered()` directly. `harbor_async` hardly has any, but the guide's programs await `delivered()` on each stream.
The list of gathered wakers is now in the core. With that await added to the echo, on `mix-requests.toml` at 3,000 phones, in two pairs:

| | runs of tokio's thread in 9 s | both threads' share of the core | p50, ms | p99 |
|---|---|---|---|---|
| Before | 65,000; 64,000 | 52%; 49% | 1.9; 1.8 | 8.4; 9.1 |
| **Now** | 14,000; 15,000 | 43%; 43% | 1.5; 1.5 | 7.4; 6.2 |

The example's tick thread also got the gateway's timer slack. A message took 21.8 µs against 22.3, and 19.5 against 20.2.

## Beside quinn

A trace of system calls shows that an end answers 16 callers in about 35 µs on either stack. quinn first sends a bare ACK, and we let the reply carry it. On a busy machine we make 0.8 to 1.0 times its rate.
So we think that its lead on an idle virtual machine comes from that ACK, which wakes the peer's vCPU early. That is not shown.

Thousands a second, as medians of five runs, in two series. The commit "Try padding datagrams' packets, polling before a sleep, and acknowledging first" has the three that lost.

| | 16 callers, one thread | datagrams, one thread | datagrams, several |
|---|---|---|---|
| Before | 162, 147 | 383, 491 | 209, 196 |
| Packets of datagrams are padded, so that a burst is one GSO batch | 199, 150 (the same code) | 414, 461 | 225, 188 |
| The worker polls for 200 µs before it sleeps. It may hold the core that the peer needs | 30, 35 | 63, 57 | 117, 200 |
| The worker never yields between receiving and sending | 95, 100 | 354, 375 | 351, 324 |
| quinn | 156, 160 | 458, 430 | 280, 247 |

The last trial showed that the yield is dear on several threads. We did not trace why. It exists so that a reply carries the ACK, which is no reason when no connection waits for a turn.
**Skipping it only then** gave 329, 361, 334 and 269 on several threads, against 210, 221, 180 and 131 before, and quinn's 258, 288, 247 and 164. Requests, packets and bulk did not change.
On one thread it gave 188 and 314 against 192 and 375, so the yield stays there.

`open_bi` went from 0.50, 0.33 and 0.54 µs to 0.42, 0.37 and 0.37, beside quinn's 0.16 to 0.29. It no longer searches the waiters for topics that have none, nor allocates to defer a wake-up.
It still makes four allocations and wakes the worker. Leaving that wake-up to the first write would improve the figure and not the request, so we did not.

A client that makes a request every 20 ms wakes 6.5 times for each on several threads, and quinn's 2.5 to 4.4. It was 3.5 before the watch over a lent worker was fixed at 15 ms, which is the likely cause.

## All together, on a machine of its own

`harbor.toml` on one core, plain sockets on the wire, thin LTO, four runs at a time for 12 s. "Now" also has half an hour of the core's speed work. In the second round the host withheld CPU.

| phones | p99 before, ms | now |
|---|---|---|
| 13,000 | 85, 41, 80 | **8.2, 23, 2.9** |
| 16,000 | 160, 708, 46 | 33, 65, 12 |

So the handles hold 13,000 phones on a quiet host, and at 16,000 their core is over 90% busy. There a message takes 3 to 6% more CPU than it did with the tail. Runs of 30 s at 15,000 and 17,000 were invalid.

**85% of the handlers' phones is not shown.** The handlers failed at every load that we tried, from 21,000 up, and their runs at 18,000 and 20,000 were invalid. Just past the limit, 18,000 phones on the handles
had a p99 of 86 ms, and 21,000 on handlers 69 ms. That ratio is 86%, but it is one run, and not a capacity.

| medians of three: one thread, then several | before | now | quinn |
|---|---|---|---|
| A request, µs | 153, 143 | 152, 148 | 140, 137 |
| 16 callers, thousands a second | 71, 39 | 75, 42 | 106, 35 |
| Datagrams, likewise | 176, 158 | 177, **200** | 236, 196 |
| `open_bi`, µs | 1.38, 1.61 | 1.32, 1.24 | 0.29, 0.32 |

## Memory: missed

Live blocks by size, at 4,000 phones with 6.7 streams each, were 9.4 KB a phone. These are the handles':

| | bytes | a phone |
|---|---|---|
| tokio's task for each stream | 256 | 1,770 |
| Link | 136, rounded to 160. **Now 112** | 1,070, now 750 |
| Inbox | 96 | 640 |
| Writer | 56, rounded to 64 | 430 |
| A connection's shared state | 616 | 640 |

A link's waiters for room and its failure are now boxed. Boxing the waiter for its end too gave 96 bytes, but a third of the streams have one, and a room's task looks at it with every message.

A phone takes 7.6 to 9.7 KB, and 3.5 to 4.5 on handlers. The tasks alone bring that to 5.3 to 6.3, so 6 KB needs idle streams without tasks.
