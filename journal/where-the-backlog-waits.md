# Where a worker's backlog waits

## The problem

The gateway failed its delay budget at 73,500 phones with its cores only 93% busy. At 80,000, two workers were at
85% and two were 250 ms behind, with 59,000 datagrams a second dropped by their sockets and 20,000 probe timeouts a second.

A worker sent everything that it had before it read more, so its backlog formed in the socket. There it delayed
acknowledgements both ways, both ends retransmitted, and a worker that was briefly behind stayed behind for seconds.
The adaptive wait for posts (2cbd230) should have saved packets first, but the median delay of 1.3 ms showed that it was
seldom on: it started from 88% busy time, and the trouble came sooner and faster than that figure moved.

## Read first, and let posts wait (c67ff58)

Posted messages get one outbox each time that the socket is empty. Nothing decides how long they wait. A backlog
forms only when there is too much work, and it forms where it saves work, since messages for one phone come to share a
packet. On an overloaded gateway the packets for each message fell from 1.1 to 0.9. This also removed the controller and its
four constants.

| one run each, on a shared machine | phones | p99 | probe timeouts a second | socket drops a second |
|---|---|---|---|---|
| Before, while being profiled and without link-time optimisation | 80,000 | 1,776 ms | 19,800 | 58,900 |
| After | 85,000 | 12 ms | 1,900 | 0 |

A post is served after 40 ms whatever else waits, which keeps it within P1. Beyond that the old collapse is still
possible: runs past capacity have shown a p99 of 1 s for some seconds. Shedding and refusals then take over.

## Sending for each other (8db3263, f91bf0b)

Moving connections evens out load over a second or so, but a core's speed on a virtual machine, and its share of
the traffic, change faster. Sending is nearly half of the work and needs no state, so a worker that is behind leaves sealed
datagrams in a tray, and one that was about to pause sends them. A tray has one sender at a time, because reordering
would look like loss. Nobody is woken for it.

At 90,000 phones, just past capacity, in six alternating pairs on an idle machine:

| | p50, ms | p99, ms |
|---|---|---|
| With it: **kept** | 2.5, 2.3, 1.5, 1.5, 1.8, 1.6 | 23, 21, 17, 16, 22, 15 |
| Without | 3.3, 2.2, 2.9, 3.4, 2.2, 2.8 | 23, 22, 29, 27, 21, 144 |

That is a modest gain: we had expected a tenth more phones. An earlier trial at 82,000 showed none, and 3% more CPU.
In that one a worker answered its own offer of help and so copied its datagrams for nothing, and the allocator's stalls
hid the rest.

## Helping whoever is further behind (0bdc4d0)

A trace of every turn showed why that gain was modest. Only a worker with nothing to do helped, and near capacity there is none. So one
worker's posts waited 20 ms while another's waited 2 and shared no packets. The owner also waited for its helper whenever the tray was full.

Now each worker says how old its oldest post is, and sends for any whose oldest is 1 ms older. The owner goes on working while a helper
sends, up to 512 transmits. At 88,000 phones, in three alternating pairs, with about 3% less CPU from other changes:

| | p99, ms | the four workers' longest waits, at p90 of 20 ms spans |
|---|---|---|
| Only the idle help | 17, 26, 693 | 14, 10, 17, 12; and 12, 13, 12, 7; and 19, 9, 27, 11 |
| Whoever is less behind helps: **kept** | 12, 11, 11 | 8, 7, 7, 8; and 8, 7, 7, 8; and 8, 8, 7, 8 |

## Letting late posts step aside (e6dbecd, removed in 67d8b10)

The budget allows one message in a hundred to pass 10 ms. In order of arrival, a slow spell makes all of them late. So we let a post that
had waited 8 ms give way to those that could still be on time, for up to 40 ms. Three alternating runs of 12 s, as p99 / p99.9 in ms:

| phones | in order of arrival: **kept** | late ones step aside |
|---|---|---|
| 96,000 | 14 / 17, 8.2 / 11, 9.2 / 12 | 44 / 65 (host short of CPU), 9.4 / 29, 6.1 / 8 |
| 103,000 | 24 / 30, 12 / 16, 10.4 / 15 | 70 / 110, 20 / 42, 8.2 / 23 |

It passed once more, and twice again with a longer ACK delay, so it might win a step of capacity. But p99.9 nearly doubled, and whenever it failed
it failed by more. Players would get 40 ms where they had 12, to please a percentile.

## Handshakes give way (f761f2c, 63235ce)

Near capacity, each millisecond that posts wait saves about 2.5% of the work. A slow spell therefore settles at a longer wait, and p99 is
the wait in the slowest spells. Work that can be put off through a spell is worth as much as work that is saved. New handshakes are such
work, but their floor of a tenth of the time is more than Harbor's churn needs, so they had never waited for anything.

One gateway (08ef85a) changed its rule every half second and noted how long posts waited. These runs were on a faster machine, with an EPYC
of family 26, whose speed drifted between them. Each cell is without giving way, then with it from a wait of 3 ms.

| phones | mean wait, ms | posts that waited 6 ms, % | and 9 ms, % |
|---|---|---|---|
| 155,000, well within capacity | 0.71, 0.75 | 0.11, 0.15 | 0.01, 0.03 |
| The same again | 0.70, 0.71 | 0.07, 0.13 | 0.02, 0.01 |
| 176,000, just within it | 3.0, 2.8 | 5.8, 2.0 | 1.9, 0.5 |
| The same again, and overloaded | 15.0, 13.6 | 74, 61 | 50, 36 |

The method flatters it, since what one period puts off is done in the next. Four more runs left out each period's first 150 ms. All four
were overloaded, and the mean wait fell by 2.0 to 3.3 ms from over 20. Starting from 5.5 ms did about as well as from 3, so we took 4.

The price is that a handshake may take 75 ms longer on a gateway whose messages are already late. The first version had no other bound, and
a second reader found that it spoiled the estimate of a growing queue. In a model, 109 of a burst of 450 newcomers were refused, where all had
been served. Now only a queue of under 32 datagrams gives way, and in the same model 6 drew a Retry and none was refused.
