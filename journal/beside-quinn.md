# The handles beside quinn

## The problem

Other people's programs, moved from quinn to the handles, were three times slower on a request. Now and then h3 hung and
moq lost a group, because opening a stream was not ready at its first poll.

`bench-handles` times nine shapes on both stacks. [Performance](figures-of-0.2.1.md#beside-quinn) has its table.

## What each change gave

On a current-thread runtime and a busy machine, so compare within a row.

| Change | Before | After |
|---|---|---|
| [A window starts from what was learned](windows.md): 100 KiB and 1 MiB, 50 ms away | 154 and 310 ms | 61 and 62 |
| An opener names streams within a published limit: `open_bi` | pending, 54 to 89 µs | ready, under 1 |
| [The worker is a task](worker-as-a-task.md): a request | 104 µs | 36 |
| GRO on a client: CPU for 1 GB, as a share of quinn's | 1.43 | 0.88 |

A server has no GRO, since with many peers it makes the batches of small datagrams shorter.

Statistics, the datagram limit and the close reason are copied out at the end of each turn. That took 2.5% of
`harbor_async`'s time. Priorities have 32 bits. One that needs more than a byte is kept beside its stream, because a wider
field took every stream from 160 to 168 bytes, and a compacted one from 32 to 36.

## Wake-ups

`strace` showed two that did nothing. A probe timeout that an ACK had put off stayed in its bucket of the timer wheel, and the load
meter woke to report a worker that was 1% busy as idle. Medians of two runs:

| For each request | current-thread | multi-thread |
|---|---|---|
| Before | 3.34 | 4.35 |
| The wheel's stale entries are filed again before a sleep | 2.73 | |
| The load report waits for another wake-up | 3.07 | |
| Both, and the task takes no step for tokio's own wake-up after a yield | **2.39** | **3.47** |
| quinn | 2.49 | 4.67 |

Only clients do the first two. On servers too they changed the traces of the load tests, and three of those and one seed then
missed their bounds. That was not traced.

## A request

It was 1.13 to 1.44 times quinn's on an idle machine, and is 0.84 to 1.14 on a busy one, with no change that explains it. Most of
either figure is two wake-ups of a sleeping vCPU.

## 16 callers on one thread: missed

A request takes about 3.3 µs of user time at each end, against quinn's 1.4 to 1.8. All 16 share a packet, so the ends take turns and
those times add up. In the client's profile the kernel has 44%, mostly for waking, and the allocator 7%. No function of ours passes
3%. A request makes five operations in the connection's queue and seven allocations, where quinn's task locks the connection, writes into it,
and makes four. That follows from [one owner](rule-1-one-owner.md), and the same choice gives 1.1 to 1.6 times quinn's rate on several threads.

Thousands a second, as medians of five or six runs that spread by about 12% either way. quinn made 118 to 132.

| Attempt | Before | After |
|---|---|---|
| Credit and stops touch only the receiving half's accounts | 82 | 81 |
| A stream's last small message needs no operation to return its credit | 82 | 83 |
| Queues keep their capacity, and grow in one step | 76 | 76 |
| glibc's cache holds 1,000 blocks of a size, which bounds what pools could gain | 76 | 79 |
| The worker is woken after the eighth reader, to send half a batch | 80 | 84 |
| The worker yields by waking itself, not by tokio's `yield_now` | 80, 76 | 93, 81 |
| A task yields after 8 ready calls, not 128 | 76 | 85 |
| The last two together | 76 | 93 |

None was kept. The last three gain by splitting batches so that the ends overlap, and the best reaches 0.8. On several threads a
task that wakes itself also wakes another thread, which cost 15% of the datagrams and 0.3 wake-ups a request. With 64 callers we made 154
against 369, and that wider gap was not traced.

## Datagrams in flight: missed

A datagram takes 0.9 µs of the client's user time, and 1.0 on quinn. The gap is overlap. We answer all 32 and send their three
packets in one call, so the ends take turns. Making them overlap closes it on one thread, and widens it on several:

| Thousands a second | current-thread | multi-thread |
|---|---|---|
| As it is | 202 | 192 |
| No GSO | 211, and 230 against 208 in another series | 184, and 221 against 196 |
| A task yields after 11 datagrams, which fill a packet | 281 | 154 |
| That, and the worker yields by waking itself | 264 | 148 |
| quinn | 252 | 205 |

It was not kept, since 11 fits only this size of datagram, and a send for each packet gives up batching. With 128 in flight we make
757 against quinn's 844.

## `harbor` on the handles: missed

Three runs of 6 s, with 4 workers and the one task thread on 4 cores:

| | phones | p99, ms | µs a message | KB a phone |
|---|---|---|---|---|
| handlers | 76,000 | 3.9, 2.7, 2.9 | 10.5, 9.5, 10.1 | 4.0 |
| handlers | 95,000 | 4.8, 4.3, **27** | 8.9, 8.4, 9.3 | 4.1 |
| handles | 76,000 | **40, 22, 26** | 11.5, 11.5, 11.5 | 10.1, 9.8, 9.8 |
| handles | 95,000 | no result in 25 s | | |

So 80% of the handlers' phones are served, at 1.15 times the CPU, but not within the delay budget.

Other layouts, at 32,000 phones on 2 workers and 2 cores, for 5 s, without link-time optimisation and on a busy machine. Each is
**one run**. Four more were invalid, because the referee lagged, and among them were the handlers' and one of a runtime thread beside each
worker. All but the first fault memory in ahead. None of this code was kept.

| Tasks | They run on | p99, ms | µs a message | KB a phone |
|---|---|---|---|---|
| One for each stream, as in `harbor_async` | One thread | 398 | 14.3 | 10.0 |
| The same | One thread | 33 | 13.8 | 10.0 |
| The same | The worker's own thread, between its steps | **7.6** | 13.0 | 10.0 |
| One for each phone, which polls its streams | One thread | 272 | 14.2 | 8.8 |
| The same | The worker's own thread | 56 | 14.1 | **8.3** |

So the extra thread is much of the tail. The third layout needs a `Listener` with hosted workers, and a way for another
thread's wake-up of a task to end the worker's sleep: the trial looked once a millisecond. **This limit is not shown to be real.**

Memory, at 16,000 phones, where handlers take 4.3 KB:

| Change | KB a phone |
|---|---|
| Before | 13.9 |
| Rooms on groups. Streams with writers are compacted, an inbox has 96 bytes for 160 and a link 128 for 160. Rare work is boxed | 10.6 |
| A stream's task has 384 bytes for 512 | 9.7 |

Of the 5.4 KB over the handlers, about half is tokio's task for each stream, which is aligned to 128 bytes and has about
100 of its own. The two handles take 96 more, so an echo cannot fit the next size down. A task for each phone saves up to 1.6 KB, and
costs up to a tenth more CPU, since each wake-up polls eight streams.

## Wrong guess

That the busy machine's ratios would hold on an idle one. Requests were level there, and one round had 16 callers ahead of quinn.

The table in docs/performance.md is of fca985b.
