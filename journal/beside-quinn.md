# The handles beside quinn

## The problem

Other people's programs, moved from quinn to the handles, were three times slower on a request. Now and then h3 hung and
moq lost a group, because opening a stream was not ready at its first poll.

`bench-handles` times nine shapes on both stacks. [Performance](../docs/performance.md#beside-quinn) has its table.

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

## The rows that are missed

**16 callers on one thread: 0.6 of quinn's.** The profile is flat. A request takes about 3.3 µs of user time at each end
against quinn's 1.8: it passes through the connection's queue, a link and an inbox, where quinn's task locks the
connection and writes into it. That follows from [one owner](rule-1-one-owner.md), and the same choice gives 1.3 times
quinn's rate on several threads. Also, all 16 requests leave in one packet, so the ends take turns, while quinn's packets
carry 8 and its ends overlap. Splitting batches on purpose was not tried: it would fit this benchmark and cost packets everywhere else.

**Datagrams in flight: 0.8 and 0.9.** They pass through the same queue. They were not profiled by themselves.

**A request on one thread: 1.13, 1.25 and 1.44 times quinn's** on an idle machine, against an aim of 1.25. On a busy one,
whose cores never sleep, it was 33 µs against 31. The difference was not traced.

**Wake-ups: 3.0 against 2.4, and 4.0 on several threads.** The thread's watch explains about 0.1. The rest was not traced,
so this limit is not shown to be real.

**`harbor` on the handles.** Three runs of 6 s, with 4 workers and the one task thread on 4 cores:

| | phones | p99, ms | µs a message | KB a phone |
|---|---|---|---|---|
| handlers | 76,000 | 3.9, 2.7, 2.9 | 10.5, 9.5, 10.1 | 4.0 |
| handlers | 95,000 | 4.8, 4.3, **27** | 8.9, 8.4, 9.3 | 4.1 |
| handles | 76,000 | **40, 22, 26** | 11.5, 11.5, 11.5 | 10.1, 9.8, 9.8 |
| handles | 95,000 | no result in 25 s | | |

So 80% of the handlers' phones are served, at 1.15 times the CPU, but not within the delay budget. The load that is within it
was not searched for. The likely cause is five busy threads on four cores. A runtime beside each worker, with the worker as
its task, is the thing to try.

Memory, at 16,000 phones, where handlers take 4.3 KB:

| Change | KB a phone |
|---|---|
| Before | 13.9 |
| Rooms on groups. Streams with writers are compacted, an inbox has 96 bytes for 160 and a link 128 for 160. Rare work is boxed | 10.6 |
| A stream's task has 384 bytes for 512 | 9.7 |

Of the 5.4 KB over the handlers, about half is tokio's task for each stream, which is aligned to 128 bytes and has about
100 of its own. The two handles take 96 more, so an echo cannot fit the next size down. 8 KB needs a program without a task
for each stream, which is not how quinn's users write.

## Wrong guess

That the busy machine's ratios would hold on an idle one. Requests were level there, and one round had 16 callers ahead of quinn.
