# Broadcast groups

All runs are single ones of the `quick` profile, on a shared 32-vCPU machine that other builds kept busy. They use
Harbor's referee, with 1,000 bystanders beside the heavy load.

## The problem

The gateway posted each room message to each member. In a hall of 10,000 that held bystanders for 15 to 37 s, took up
to 3.2 GiB, and reset readers because the worker was late. [The prototype](prototypes.md) showed that a shared log,
served as one flow, cures it: 3.8 to 4.8 ms at p99, in 123 to 173 MiB.

## The design

A member has exactly one *subscription*: parked in the group, queued for its connection, or held by its blocked stream.
Each of those ends in a turn, and dropping it frees the cursor. So no wake-up can be lost by construction, and the place
says whose fault a lag is.

| Option | Why not |
|---|---|
| Members listed in the partition | Every move must update every group. A parked subscription that finds its connection gone just follows it through the queue. |
| Small groups post directly, as the prototype's did | Two mechanisms, with a change-over that can reorder messages. Here small groups use the log too, and differ only in waking each member. |
| The cursor in the stream | Such a stream cannot be compacted, and most room streams are idle. The stream keeps one byte. |
| A list of parked members for each partition | Removal needs links or lazy entries. A scan of the seats costs nanoseconds beside a send. |
| Sweeps from 17 members | Harbor's guild chats hold up to 50, and would wait with the heavy. The limit is 64. |

`harbor.toml` at 15,000 phones, old and new side by side, with the cores swapped each round:

| | µs a message | bytes a phone |
|---|---|---|
| Posts | 9.66, 9.24, 9.70, 9.73 | 4,055 to 4,195 |
| Groups | 9.25, 8.80, 10.13, 9.65 | 3,915 to 4,335 |

Six of those eight runs were invalid for the referee's lag, so they show only that no cost stands out from the noise.

## Halls

| Load | Workers | Bystanders' p99 (p99.9), ms | The hall | Peak MiB |
|---|---|---|---|---|
| 10,000 members, before the scheduler | 1 | 6.0 (10) | All 120 M lines | 126 |
| The same, with it | 1 | 1.8 (6.9); 2.5 (14) | All | 128; 131 |
| 20,000 members | 1 | 3.4 (11) | All 238 M, after a drain of 16 s | 203 |
| 1 KB lines | 1 | 3.2 (10) | 23% by the drain's end, none reset | 125 |
| 20,000 members | 4 | **98 (241)** | All, after 15 s | 281 |
| Visits accept nothing beyond the window | 4 | 70 (204) | All | 255 |
| Swept members count as rising (kept) | 4 | **31 (93)** | All | 287 |
| Swept members count as heavy | 4 | 10.6 (25) | **5,608 readers reset** | 278 |

Four workers outrun the referee: in a run at twice the rate, its packets waited 44 ms at the median and its sockets
dropped 80,000. We first suspected the group's lock, which a profile did not show. Our reading is that members'
ACK turns and probes then come by the thousand, each as a light flow. Ranking them lower helps, which supports that.
As heavy flows their ACKs and credit wait with us, so they look blocked by their peers. To go that far, the review
must first know whose datagrams are deferred. The target of 10 ms is missed with four workers.

## Who is reset

Counting bytes that were published while a member was blocked fails: once the log is full nothing is published, so a
member that fell behind while it waited for us, and then trickles, holds everybody up for good. Reviews sample time
instead. A member is at fault while it is blocked and far behind the leader, or has not moved. On a partition whose sweep
is late, the leader is that partition's own.

With 3 s for every cause, 68 members that were reading were reset in a hall of 20,000 at 4,000 lines a second, while the
referee was overloaded. With 9 s for those that have credit, 4 were. Harbor's protocol resets at 256 KiB, so a small group
also judges at each message.

## What a close promises

A close answers for all that was published before it. At first it could not, since a connection does not know its parked
subscriptions. It now [looks them up](bugs/overload-11-K4-close-passes-group.md).

## Checks

Four loom models race publishers with a turn, a leave, a move and a full log. Seeds feed streams through one-member
groups under all their faults. They found that a reset after a close cut a leaving member's last bytes while the close
claimed delivery. Scripted tests cover groups of 2 to 100 under moves and loss.

Those missed every fault in judging members, since no seed had two. *Rooms* (`moorline-sim --room`) have up to 90, who publish, stall,
leave, close and move, on a gateway that may pause, be busy or be short of memory. They found three more faults while the fixes were
new: the budget's eviction of a paused member's own messages, the small groups' reset of a reader whose credit was on its way, and the
same when that credit was lost once. Of the bugs in `planted/room`, each was caught within 50 seeds. Two more were not caught in 600,
and have scripted tests only: a woken publisher that loses its room, and waiting messages taken for half messages.
