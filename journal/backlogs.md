# A heavy sender's backlog: kept as stream bytes, and dropped only as a last resort

## The problem

Past capacity a worker read a connection's datagrams, kept those of the first 250 ms or less, and dropped up to two thirds. Each gap cost a stream another round, so three rounds of 0.9 s met P5's 3 s
by luck. Requests on new streams waited 7 to 15 s at twice the capacity. Three load tests failed when their start was shifted by microseconds.

Figures are from the scenes of `tests/load` in virtual time, as ranges over 2 to 16 shifted starts, unless they say "real". The variants are in the commits whose subjects begin with "Try", up to
"Try skipping only once a turn has something to offer".

## What credit can do, and what it cannot

The plan was to slow heavy senders with less credit. **Credit that has been given cannot be taken back, and it counts bytes.** A stream starts with 32 KiB, which is 1,365 messages of 24 bytes: 55 s of a talker at
four times the capacity. A phone starts with 128 streams, which is 8 s of the quiz. No grant that we withhold is felt before the surge is over, so we built none.

What works is to let the backlog use that credit. A turn opens all that waits, the handler gets what it has time for, and the rest stays in its stream. Nothing is repeated, every stream moves in every round,
and a sender that keeps it up runs into its window. That removed the span, the spare last datagram, the rule for repairs, the left-over state, the stale state and the round trip that each entry kept.
The same path gives applications [a limit for each player](receive-rate.md).

| Longest wait, s (share dropped) | Before | Nothing dropped | Final |
|---|---|---|---|
| 400 talkers at 4 times the capacity | 1.9 (57%) | 1.0 | **1.0** |
| At 6.4 times | 2.0 (67%) | 1.2 to 1.3 | **1.2 to 1.3** |
| At 8 and 10 times | 2.3 to 3.1 (55%) | 1.2 to 1.4 | **1.3** |
| 1,200 phones under a quota | 2.6 to 3.9 (33%) | 1.9 | **2.4 to 2.5** |
| 1,500 phones | 3.1 to 5.0 (29%) | 2.2 | **2.6 to 2.8** |
| Four scenes of loud halls | 2.0 to 8.2 (1 to 15%) | 2.2 to 3.3 | **2.1 to 2.9** |

The final code drops nothing in these scenes. Under the quota it is slower than the middle column because of the second fix below, which takes a long run away from the longest queue.

## Where keeping everything failed

1. **Opening alone can be more than the worker.** With a twelfth of a core, reading and opening took 95% of it, and rounds grew to 3 s: 4 of 30 seeds of that crowd starved. Only loss makes a peer of any stack
   put twenty messages into one packet. So when even the shortest turns miss their pace, a turn *skims*: it drops the rest of its small datagrams.
   - Keeping only the newest of the rest gave 3.1 to 3.6 s with four opened first. With the last three, which let the peer see every loss at once, it gave 2.1 to 3.4.
   - The first eight may all be probes, and the turn then moved nothing: 2.9 to 3.9 s. Dropping only once the turn has bytes to offer gave 2.5 to 2.8.
   - Skimming after eight datagrams dropped only a ninth of a real worker's. Late repairs were skimmed again, and streams waited three rounds. So a turn now skims by the time that opening has taken.
   - Marking waiting datagrams with ECN changed nothing, since ECN is off by default.
2. **A stall in mid-round left the socket unread for a second period** of a quota, and it overflowed. Reading again before the next class took the starving seeds from 2 of 100 to none. Cutting that class's run instead made it 5.
3. **One call with a whole backlog** held up light flows: 10.3 ms at p99 beside hogs, from 2.3. A backlog is now always offered in pieces, for up to 2 ms. With 0.5 ms, recovery from four times the capacity took over 8 s.
4. **The backlog takes memory.** Pieces used to stop at half of the budget, which made rounds long just then. They now go on, and a heavy connection with a backlog hears one datagram a turn.

   | 400 talkers: budget, messages a second | Before | Pieces stop | And the newest datagram stays | And even shares of the memory | Pieces go on | **And one datagram a turn** |
   |---|---|---|---|---|---|---|
   | 8 MiB, 40 | 5.2 to 6.0 | 6.5 | 6.5 | 6.5 | 1.7 | **1.7** |
   | 2 MiB, 25 | 7.2 to 7.4 | 7.5 to 8.0 | 8.8 to 9.3 | 9.4 to 9.9 | 5.4 to 7.3 | **3.1 to 3.6** |
   | 40 KB, 15 | 3.2 to 3.4 | 3.0 to 3.1 | 3.2 to 4.0 | 3.4 to 4.2 | 3.2 to 3.3 | **1.8 to 2.3** |

   **That was not enough, and it was landed so.** A repair brings 1,200 bytes and a piece takes 48, so in 30 s backlogs passed the floor for eviction, and our own lateness ended connections.
   Past half of the budget, a connection that holds its share of the budget, or half of that floor, is now offered everything.

   | 30 s: longest wait, and connections ended | Before | As first landed | No pieces past half | Pieces of 1,500 | Only small datagrams are heard | **All is offered from its share** |
   |---|---|---|---|---|---|---|
   | 1 MiB, 4 times the capacity | 7.9, 0 | 6.1, 119 | 6.5, 0 | 8.0, 0 | 5.5, 5 | **6.3 to 7.2, 0** |
   | 2 MiB, 4 times | 7.7, 0 | 4.6, 0 | 10.2, 0 | 9.1, 0 | 4.6, 0 | **3.8 to 4.6, 0** |
   | 4 MiB, 4 times | 4.6, 0 | 2.4, 0 | 9.7, 0 | 5.8, 0 | 2.0, 0 | **2.0 to 2.4, 0** |
   | 8 MiB, 6.4 times | 7.0, 0 | 2.2, 66 | 9.2, 0 | 6.3, 0 | 2.5, 0 | **8.6 to 9.1, 0** |

   With 4 MiB or less at 6.4 times, streams are stopped, as they were before. With 8 KiB in place of the share, the smallest budget peaked at 193%, against 108% before and 106 to 113% now.
   Hearing only small datagrams would never hear a phone that moves. With a large one after 3 s of silence it gained nothing.

## Why requests on new streams waited 7 to 15 s

**Part is arithmetic.** Each request is a stream, so a phone's backlog counts as a stream's wait. Offered 187,000 a second for 7 s and serving 100,000, the last waits 6 s in the best order. The scheduler shares evenly
between phones, so one that asks three times the mean waits until nearly all the others are done. Fewer streams at once would only move that wait into the phone.

**The rest was a collapse,** which real runs met about every second time: 9 s or 16 to 25 s. A class that fell behind its pace had its turns cut to 2,400 bytes. A turn is shared among all streams that are owed something,
so 128 streams got 19 bytes each, for a call of the handler and a frame each. Turns stayed as long, 150 µs, and carried a twentieth, so the pace never recovered. A turn may now send 500 bytes for each stream.

| Longest request, s, at 12, 16 and 24 a second | | | |
|---|---|---|---|
| Before | 3.2 to 3.8 | 7.6 | 23.5 |
| Nothing dropped | 1.4 to 8.1 | 23.1 to 23.4 | 44.6 to 44.9 |
| And waiting memory as tight as 32 MiB is for 12,000 phones | 6.6 to 7.0 | 8.6 to 9.2 | 13.7 to 14.4 |
| **Nothing dropped, and 500 bytes a stream** | 1.3 to 2.1 | 5.2 to 5.6 | 9.1 to 9.2 |

So we let waiting datagrams take 128 MiB of a worker. **Real sockets showed that to be wrong** (below), and it is 32 again.

## The narrow tests

Each had a cause of its own.

| Test | Limit | Before | After | Cause |
|---|---|---|---|---|
| A quota | 3 s | 2.6 to 3.9, and 3.1 to 5.0 with 1,500 phones | See above | Drops. And the least turn gave a handler a message's price of time, which a second piece overshot threefold. It is now half. |
| Dear handlers, p90 | 15 ms | 13 to 17, and 188 to 257 at 45 µs a message | 4 to 9, and 3 to 5 | **Time was never really charged.** Debt may grow only with the time since the last charge, and the charge for a turn's time came in the same instant as that for its messages. Two long turns in a row now make a flow heavy. |
| Loud rooms, p99 | 25 ms | 8 to 29, and up to 43 with thinner ACKs | 4 to 15 | A slice's clock does not see its sends, so slices took 3.5 ms. A late worker's slice is now also bounded by its price at the measured speed. Cutting allowances sooner gave up to 24, and raising them later nothing. |

The slowed workers of those tests also showed three ways in which a class missed its share. A class that has waited a second could not match others' long turns. A sweep's slice had 64 turns to the connections' one.
Light flows sent 52 KB a turn while heavy ones were cut to two datagrams. With any of the three left, one hall of 400 stalled for 3.1 to 5 s in some shifts, as it had for up to 8.2 s before.
A worker that had never coped also never learnt its speed.

## The cost

A peer that loses nothing keeps sending one packet for each message: 12,400 a second at four times the capacity, where loss had made it 7,200. So the worker reads more and answers less, and a backlog takes longer
to clear. After 20 s at four times the capacity that is 4 to 5 s for 400 slow talkers, against 1.9 to 2.4. A hundred fast ones are still normal within 2 s.

The steady state is no slower: an echo in `benches/packets.rs` takes 9,350 instructions, against 9,380.

## Why slow talkers catch up late

[Skimming](skimming.md) has since fixed this, and the waits on small budgets up to four times the capacity. The figures are single runs of the scene of `hundreds_of_slow_talkers_are_normal_two_seconds_after_four_times_capacity`, which offers 10,000 messages a second.
Rates are counted over the last 5 s of the overload. Shares of the worker are those counts times the scene's prices: 40 µs to read a datagram, 220 to send one, and 60 to handle a message.

**Half of the worker goes to reading,** before the scheduler has any say. Afterwards the backlog shrinks by 13,500 messages a second with 83% of the worker in the handler, so the recovery has little to give.
To be done in 2 s, at most 27,000 may be owed. That takes 8,650 echoes a second throughout, which is 52% of the worker. Beside 50% for reading, no order or length of turns can give that: the phones must send fewer packets.
Dropping made them, but `streams_keep_moving_and_nothing_is_dropped_at_six_and_ten_times_the_workers_capacity` forbids it for the same crowd.

So we tried it at the sender. An ACK is *late* if its oldest packet has waited long and nothing is lost. After one, a thin sender has no room from when the next is overdue until it comes, and its posts then leave in one packet.
Holding back bytes that were already accepted would break P1's deadline.

| An ACK is late after | The room closes after | Datagrams in, out, and echoes a second | Reading, sending, handler | Owed at 20 s | Caught up, s |
|---|---|---|---|---|---|
| (Unchanged) | | 12,549, 522, 5,941 | 50, 11, 36% | 60,493 | 4.5 to 5 |
| 3 PTOs | A PTO has fired | 12,538, 612, 5,601 | 50, 13, 34% | 65,069 | 4.5 to 5 |
| 3 PTOs | A PTO's time | 12,496, 813, 4,845 | 50, 18, 29% | 73,823 | Over 5 |
| 2 PTOs | A PTO's time | 12,249, 803, 5,058 | 49, 18, 30% | 64,630 | 4.5 to 5 |
| 1 PTO | A PTO's time | 11,030, 774, 6,037 | 44, 17, 36% | 53,212 | 4 to 4.5 |
| 3 least round trips and the ACK delay | One packet | 2,937, 2,002, 6,898 | 12, 44, 41% | 52,203 | 4 to 4.5 |
| The same | The least round trip and `MAX_ACK_DELAY` | 4,234, 1,661, 7,296 | 17, 37, 44% | 33,476 | 2.5 to 3 |

- **Rules by the PTO fade within 10 to 15 s.** Probably the wait for a turn enters the RTT samples, so that nothing is late any more.
- **Fewer packets are only half of a fix.** Of the 33 points that reading gave up in the last row, sending took 26. As we read it, the pace only shortens turns, and a turn's slice holds some eight messages on this worker.
  So spare time makes more turns, each with its send, and not fuller ones.
- **The last row broke two load tests.** A mass move stalled a stream for 4.2 s, and players at a full socket waited 21 ms, where 20 are allowed. It would also take a queue on the path for a late peer, which we did not measure.

None was kept. Next we would let a backlog's turns grow while its class is ahead of the pace: 4,200 datagrams in and 520 out would leave time for over 11,000 echoes a second. And the gateway should tell the phone
that it is behind, so that the phone need not guess from timing.

## On real sockets

An otherwise idle 32-vCPU EPYC machine, `quick` builds, one worker for each case, all cases side by side, old and new in turn. They are the loads of `testbed/known`, played by a script that also reads the gateway's counters.
"New" also has that day's other changes, among them thinner ACKs and fair queueing of streams. The generator called every run of `all-move`, and most of `bystanders`, invalid for its own lag.

| | Old | New |
|---|---|---|
| `bystanders`: the players' p99, ms | 6,681, 176, 3,310 | **59, 28, 38** |
| The quiz's own longest request, s | 16.1, 9.0, 12.6 | 9.1, 9.2, 10.0 |
| Refusals, and peak MiB | 116, 0, 0, and 470, 272, 384 | 136, 152, 253, and 550, 558, 580 |
| `halls`: longest wait, s | 4.2, 3.9, 4.3 | 3.1, 3.9, 3.1 |
| Its datagrams dropped after reading | 35% | 4 to 5% |
| `quota`: longest wait, s | 18.0, 9.4, 14.5 | 11.2, 14.6, 9.7 |
| `hopping`: longest wait, s | 3.6, 2.2, 3.0 | 3.6, 2.8, 1.8 |
| `all-move`: longest wait, s | 6.4, 4.0, 3.8 | 5.0, 5.4, 4.8 |
| Its socket's drops, thousands, and growth of memory | 739, 394, 463, and 17 to 19% | 688, 652, 743, and 15% |
| Players beside loud rooms: p99, ms | 27, 41, 142 | 39, 124, 66 |

**Only the newcomers' aim was met, in two runs of three. No case of the 3 s bound was.** The simulator is kinder than a real worker: its turns have no cold memory, and its socket is not scaled down with its speed.

Two changes followed, and were not measured on that machine.

- With 128 MiB waiting, heavy rounds passed 1.5 s and newcomers were refused. The players' generator reported a broken promise in all three runs. A later run repeated it: accepting had stopped for 3.7 s while messages were on time.
  Side by side on a busy machine, 32 MiB had no refusal and a peak of 395 MiB, against 285 and 659.
- Light flows get no more than their slice while the socket is behind. In an earlier run on the quiet machine, `all-move` without that share lost 279,000 at the socket, and with it 594,000.

**Under the quota** a round took 1.7 to 2.6 s: 12,000 turns from 160 ms a second, of which reading and refusals take about half. A relayed message needs two rounds, so no order of service meets 3 s.
The longest waits were three rounds or more. Skimming a repair explains some, but they were as long with nothing dropped, and that is not traced.

**What we would try next.** A moved phone sends twelve packets in its first 1.5 s, and its move costs the gateway five. Fewer of either is the only way we see to 3 s. And a Moorline phone could be told to send
fewer, fuller packets, which would do what loss did for the cost of reading.
