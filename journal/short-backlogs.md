# Why a short backlog lasted

## The problem

Four mixes [failed the budget at 80 to 85% busy](figures-of-0.2.0.md#phones-held), with a p99 that leapt from 3 ms to 100 or more. We had one worker write down, every 50 ms, its time by stage, its packets and each class's wait.
These runs are on the wire with `xdp-both`, on a machine that was compiling, and the referee called most of them invalid. Trust the differences within a run.

| ms of each 50 | reading and turns | sending, mostly in the kernel | packets in, out | set aside | light, rising flows' wait |
|---|---|---|---|---|---|
| `mix-large`, 15,500 phones: the calm periods | 20 | 10 | 5,956, 6,759 | 88 | Under 4 |
| An episode begins | 30 | 16 | 6,036, 7,049 | 340 | 2, 1 |
| 0.2 s later | 34 | 11 | 6,079, 6,154 | 2,733 | 5, 47 |
| 1 s later | 37 | 10 | 8,386, 5,889 | 5,172 | 10, 391 |

**What began the episodes that we read was the machine.** The same packets took half as long again, in the kernel's code as in ours. No stage ran for over 3 ms at first, and handshakes were at their usual rate.
We cannot see from inside the guest whether that is the core's other thread or memory.

**What made them last was ours.** That run's p99 was 3.9 s.

1. Light flows go first, so the whole backlog falls on the rising ones. Those are ordinary phones with one large message, or two close together.
2. Once they had waited 2 ms their datagrams were set aside, which costs about 1 µs each.
3. From about 50 ms the phones probe, and sent up to 60% more packets.

## What being behind costs

One gateway drew its switches at random every 100 ms, at about 60% busy. These are changes in the time of reading and turns, in percent, with a standard error of about 1.5.
Most of the code is in "Try switches for what a short backlog costs".

| | `mix-streams` | `harbor` | `mix-large` |
|---|---|---|---|
| Every class counts as behind: datagrams are set aside, and sends limited | **+18.5** | **+15.5** | **+10.5** |
| The same, of the time with sending | +12.8 | +10.1 | +7.9 |
| Pauses of 2 ms, so that a round has three times the connections | +7.2 | +7.6 | |
| The clock is read after each turn | +2.4 | +3.2 | |

**Our wrong guess was that the cost had one place.** None of these was kept:

| | `mix-streams` | `harbor` | `mix-large` |
|---|---|---|---|
| Prefetching the datagrams that wait, when most queues hold one | +0.1 | | |
| Prefetching a member's group before its turn | 0.0 | | |
| Prefetching all of an ACK's streams together | +0.6 | +1.5 | |
| Prefetching the inbox ahead of the kernel's writes | +1.4 | -1.7 | -1.1 |
| Not sharing a turn whose bytes fit one packet | -1.6 | | |
| Doubling an assembler from 2 KiB | | | +1.1 |
| No prefetch of a ring that returns to the stock | +3.7 | | |

## The change, since [reverted](#reverted)

Setting datagrams aside keeps a hog from filling the socket. In a short backlog there is no hog, and the socket is still emptied in each round. So ordinary flows' datagrams were opened at once until the socket
has waited 10 ms, light flows 50 ms or others 250 ms. Heavy flows' wait as before, and so do rising flows' once light ones are late. The limits on sends, which P1 needs, begin where they did.

A first form also spared rising flows while light ones were late or heavy ones far behind, and lifted their limit on sends. It failed `at_a_full_socket_those_who_fill_it_wait_and_nothing_is_lost`.
It is the one that this table has. One worker was stopped for 20 ms twice a second, in runs of 12 s, five at a time on an otherwise idle guest that waited 249 s for its host.
A cell has the periods of 50 ms in which something waited over 10 ms, and then p99 in ms.

| | before | the first form | that, with light turns between a read's batches, and handshakes gathered |
|---|---|---|---|
| `mix-requests`, 16,000 | 184, 128, 113; 3,969, 136, 82 | **56, 85, 62; 29, 100, 48** | 45, 68, 49; 48, 290, 68 |
| `mix-uplink`, 12,000 | 74, 71, 66; 70, 51, 60 | 52, 72, 60; 43, 75, 39 | 56, 59, 57; 51, 50, 43 |
| `mix-large`, 11,000 | 35, 32, 41; 41, 34, 46 | 26, 42, 25; 39, 77, 37 | 30, 39, 48; 33, 76, 117 |
| `mix-streams`, 17,000 | 50, 73, 66; 33, 84, 46 | 63, 75, 66; 40, 49, 166 | 47, 66, 63; 29, 143, 34 |
| `harbor`, 25,000 | 39, 47, 33; 28, 33, 27 | 35, 43, 27; 27, 29, 25 | 32, 46, 33; 25, 89, 25 |

Only `mix-requests` gains beyond the scatter. Turns between batches find their connections still in the cache, and lowered the median. But the socket is then seldom empty, so rising flows get less spare time, and p99 was often worse. They were not kept.

## What is left

A worker that its host slows by half is overloaded, whatever it does. All three causes above remain.

In one invalid run with every class forced behind at random, a tick after a phone's move took 1.03 s, and the referee counted three wedges. That was not traced.

## Reverted

Opening at once broke P5 in the simulator, so "Open ordinary flows' datagrams at once through a short backlog" was reverted. The cost that it saved is still there.

| | Crowds of talkers that fail `P5 quiet delay`, of 60 | Shifted starts in which a mass move passes 3 s, of 8 |
|---|---|---|
| With it | 4: seeds 2004, 2232, 2316 and 2436, with a p99.9 of 156 to 272 ms | 2, up to 4.2 s |
| Only while light flows wait under 10 ms | 0 | 2, up to 3.5 s |
| Reverted | Those four pass | 0, up to 2.99 s |
