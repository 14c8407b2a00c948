# Places, backlogs and blocks

## The problem

- A surge's backlog was excused up to half a budget beyond the whole, and past that it ended streams ([known-44](bugs/known-44-full-budget-ends-streams.md)).
- A few connections, or one network's many, kept every newcomer out ([known-31](bugs/known-31-one-network-keeps-newcomers-out.md)).
- The process grew by 366 MiB on a budget of 256 ([known-58](bugs/known-58-process-passes-its-budget.md)).

Two cures had failed. [Waiting for memory](waiting-for-memory.md) made peers wait for applications, and refused every packet.
[Discounting large networks](large-networks.md) let newcomers end established connections. [The rules](../crates/moorline-core/src/memory/README.md) are beside the code.

## Places

Three wishes conflict: any budget admits as many phones as before, no phone is ended for its first 16 KiB, and memory is bounded whatever the number of phones.
A budget of 40 KB admits 400 quiet phones, so a place cannot be taken from the budget. The bound is the budget, and 16 KiB for each place.

| Option | Verdict |
|---|---|
| Half of the budget is places of 12 KiB | On paper. 64 MiB would admit 2,730 phones, and it admits 12,000 today. |
| Refuse a network that holds more places than are free | On paper. Behind one balancer it halves the phones. |
| Admission never asks about memory | On paper. A paused application would take 16 KiB more for each dial, up to two million. |
| Newcomers that come while memory is short are ended first | On paper. Each worker ends its own largest holders, and may have no newcomer. |
| A connection above its floor counts whole | Built. With 96 strangers of 12 KB on 2 MiB, all of 100 newcomers were admitted, and the budget was kept by ending connections: the old fault. |
| **Floors never count when streams are ended, up to 64 KiB a connection** | Kept. The same test ends nobody, and refuses newcomers once they have filled their own part. |

With floors out of that sum, discounting networks is safe for default windows: admitted connections count for at most half of what they hold. The mark at three quarters stays,
since it is what protects a paused application's connections. The count of hoarded bytes, which needed 5 s of watching, became "one window of received bytes for each connection".

Discounting sent bytes too was built and taken back. Groups shrink their logs at the same mark, and downloads have their own shares.

## Our own backlog

Past five eighths, a connection with 8 KiB that waits for a turn, a rate or a gap stores no more, and the packet is not acknowledged.

It cannot deadlock. Bytes that can be offered at once are always taken. A refusal for unoffered bytes ends with our own turns. One for a gap ends with the repair, and for that the peer must
learn of its loss. quinn's probes carry new data while it has any, so a receiver that refused them all would never be sent the repair. That is probably what ended its connections in the first cure.
So one packet is taken in each probe timeout.

| Option | Verdict |
|---|---|
| Drop the whole packet | On paper. It loses the ACKs that would end the backlog, and a repair that shares a packet with new data. |
| A cap on the packets that are let in | On paper. One lost repair at the cap is a stall. The interval doubles with each 4 KiB of growth instead. |
| Treat a refused packet's number, and all below, as seen | Built. It dropped the reordered packet that would have filled the gap, in 5 of 4,175 seeds. It is now done only if the packet has a datagram. |
| Decide by a flag that is set every 10 ms | Built. One burst passed a budget of 200 KB. The total is now read for each packet that would be stored. |
| Always take bytes below the highest offset | Built. One far packet opened the whole window behind a receive rate. |
| Refuse from 4 KiB | Built. It slowed a phone with 7 KB behind a gap, which the floor promises not to. |

| In simulated time | Before | After |
|---|---|---|
| Ten peers leave gaps on a late worker, with 2 MiB | Over 2.4 MB held | Under 1.48 MB |
| 60 phones with a receive rate catch up after 7 s, with 800 KiB | Connections ended | None |

The simulator's checker demanded an ACK for every packet. It first excused every packet with stream data wherever a connection might be ended for memory, which a reader found far too wide.
A tap is now told of each refusal, and only that packet may go unacknowledged, or be applied again if it has no datagram. A refusal on an ample budget fails the seed, but the checker does not see how much is held.
Seeds 155, 6473, 6993 and 12011 had failed under the wider excuse too. In the first, a whole flight was refused and its sender waited for a probe timeout, on a path that the checker took to be working.
A refusal now suspends the deadlines of a clean path. We first counted it as harm, until a reader saw that this would also excuse a stall or a timeout. The other three had refusals too, and were not traced.

12,000 quinn phones surged to 390,000 messages a second for 6 s, on one worker with 64 MiB. Both builds had the `dev` profile, and the scheduler of 0.2.1, so this is far over six times their capacity. Runs alternated on a busy machine, and the last was cut off by its time limit.

| | Connections or streams ended | Longest wait, s | Streams that the referee called stalled |
|---|---|---|---|
| 0.2.1 | 0, 0, 0 | 13.9, 13.4, 10.7 | 11,701, 15,283, 11,714 |
| Now | 0, 0 | 9.7, 9.6 | 0, 0 |

So these runs show that quinn's connections survive the refusals, and not that they were needed.

**A refusal's own gaps were blamed on the peer**, as [a tester found](record-under-overload.md#finds): 13 of 40 uploaders behind a receive rate were ended. Counting each refusal as a drop of the worker's would excuse every peer
that leaves gaps on purpose, since those are refused too. So a refusal excuses only its own connection, and only while that has bytes which wait for us.
The same tester's quinn closes that never came are quinn's doing: 0.11 holds a close behind a full congestion window while it has data to send.

## Bytes that the application leaves

They still end connections once the budget is spent, and that is a limit. A stream's first window is promised before anything is known of its reader, and credit cannot be taken back.
The bytes that come must be stored or refused. A refusal stops the whole connection, since the sender chooses what to repeat. An application that reads its streams in order then waits for bytes that
wait for it. So the choice is between an error and a silent stall. `receive_limit` chooses the wait, for applications that know that it is safe.

## The allocator

5,000 phones, of which a third never read, on 256 MiB and six cores. The budget held 158 to 162 MiB throughout. The machine was busy, and all but the first build had the `dev` profile.

| | Growth, MiB |
|---|---|
| 0.2.1 | 366 |
| All copies, and messages that wait for credit, in blocks of 4 KiB | 311, 319 |
| That, with no huge pages | 280 |
| That, with no delay before purging | 278 |
| That, retaining no full pages | 319 |
| Blocks only for what waits | 309 |
| And the last block whole from the start | 307 |
| That, purging from 64 KiB | 286 |
| That, purging from 64 KiB and at once | 282 |
| **That, only while half of the budget is held** | 437, 277, 284 |
| 0.2.1, between those runs | 328, 358 |

The machine's load was over 200 in the last five. In the run of 437 the gateway got a fifth of a core, and p99 was 6.8 s. Probably its posts waited for the workers, and they may take half a budget more. That was not traced.
It refused 15,130 dials in that run and 430 in the next, and 0.2.1 none. The cause of those was not recorded.

We had guessed that equal blocks would strand nothing. They do not serve received bytes, which a handler is offered as one slice: those buffers have 16 to 32 KiB, and the allocator takes them from other pages.
Keeping them in blocks would cost a copy of the whole buffer for each packet, and was not built. The gateway purges eagerly only while half of its budget is held, since huge pages save CPU at other times.

## What is left

- Floors are spared, and not reserved from the budget. Quiet phones that all fill theirs take 16 KiB each beyond it.
- Six networks keep everybody out, and one keeps its own out. Behind a balancer that rewrites addresses, that is everybody.
- Links' buffers and moves' records are not counted.
- A room of long messages still waits past seven eighths, for [its own reason](bugs/known-66-full-room-stands-still.md).
