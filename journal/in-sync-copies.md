# Shards whose copies all acknowledge

## The problem

In the cluster with a list, nothing agrees on who keeps a room. Each room therefore needs inquiries, witnesses and tickets, and a round of fixes made its list of
bugs longer. Two deaths lost confirmed messages, and a kill stalled others' rooms for 1.3 to 1.5 s.

## The options

A prototype measured these. CPU is for a publication, with no sockets, on three workers that each publish 25,000 a second.

| Option | µs with 6, 256 and 2,048 shards | Idle, 2,048 shards | Two copies die |
|---|---|---|---|
| A raft-rs group for each shard, replication only | 0.7, 5.4, 13 | 9% of a core | Stuck, and the survivor lacked a committed message |
| **In-sync copies**, with rooms and feeds | 1.5, 2.8, 4.1 | 0.3% | Goes on, with no loss |
| JetStream, with sockets | 95 in the broker | | One death stalled it for 6 s |
| Patching the keepers (reasoned) | | | Loses messages |

Faults decided it more than CPU. A majority of three confirms on two copies, and a Raft copy that restarted empty and voted overwrote a committed message.
Logs on disk would write about 200 MB/s on each gateway, and writing behind would still lose the tail.

So one durable Raft group says who holds each shard, and **each copy in the newest row has every committed entry**. A leader commits only what all copies of its row have acknowledged in that
row's epoch, and a copy acknowledges no older epoch than it knows. Any copy can then lead next, with no vote and no clock. The price is that one slow copy delays its shards
until [the planner](placing-the-copies.md) drops it.

## What the product does otherwise than the prototype

| Question | The prototype | Now | Why |
|---|---|---|---|
| Who applies entries | The leader, before the commit. A new leader cloned the state and replayed 5 s. | Every copy, after the commit | No second state, and no replay: a new leader has at most 16 KiB to apply. |
| What a feed is read from | 5 s of the whole log, with each entry's readers | A tape for each gateway, on every copy, until its reader has had it | No scan or filter when 100 readers attach to a new leader. A dead reader holds only its own items, and does not lengthen a recruit's snapshot by everybody's. |
| A cursor | The log's index, with empty items to keep quiet readers current | The count of the reader's own items | A quiet reader needs nothing, and copies may trim history apart, so their items' bytes may differ. |
| The unit sent | One message, with a struct and a reference count for each | Bytes of a tape, by offset | Batches and pieces are one mechanism, and nothing is allocated for a message. |
| Finding a conflict | An epoch in each entry | Comparing the bytes | Equal bytes are the same log. |
| Repeats of a queue | Dropped by the leader, from its early state | Dropped when applied, by offset | The leader keeps no state that it could lose. |
| A snapshot | The whole state in one frame | Room by room between the entries, and then the feeds | No step is longer than one room, and nothing is frozen. |
| One copy left | It awaited its unlisted recruit | The silent copies stay listed until the recruit is | A confirmed entry is always on two *listed* copies, and either silent one may return. It costs one more change of the plan. |
| All copies silent | A new log after 10 s | The shard waits until each has ended, and members are told | A split had two orders, which the prototype's checker could not see. |
| A dead gateway's seats | Never forgotten | The leader appends a command for each room that asks | Bounded steps again. |

Two other shapes for feeds were reasoned and not built. With no feeds kept, every change of leader would be a join for each member, and a fate would be lost whenever history had yielded to
the budget. One shared ring of items would hold a hall's message once, but one dead reader pins all of it.

## Mistakes

The prototype found that a recruit which catches up with a new leader's *known* commit forks the log, in 1 of about 3,500 seeds. It must reach the end of the inherited log.
Seeds seldom find that, so `a_recruit_must_reach_the_end_of_the_inherited_log` plays it by hand.

These were ours:

- **A flood outran a healthy reader.** Publishers were held back only by the copies, so a gateway on a slower link fell behind until it had a gap. A shard now waits for a reader that is 4 MiB behind and
  has taken bytes in the last 250 ms.
- **A feed was dropped at 10 s behind.** With every link 1 to 2.5 s late, healthy gateways had gaps. It is now 60 s, unless memory is short or the gateway is gone.
- **A long message was copied for each reader.** 1 MiB for 18 gateways took 39 MB on each copy. Items of 16 KiB or more are now shared, and that takes under 4 MB.
- **"Gone" was read from the plan alone.** While the Raft group has no majority the plan is old, so a gateway that had returned would lose its seats every second. Its links must now be silent too.
- **The last bytes of an ended process were read as the start of a link**, once its link had been forgotten. Such a link is now kept, dead, and a link begins with seven fixed bytes.
- A process that started and died between two plans that a node saw kept its link's bytes for ten minutes.

## What is left

- A silent copy is dropped at once, so two deaths just after a third fault can lose a log. Members are told.
- A long message delays the other rooms of its own shard while it crosses, and is applied in one step. Other shards share the link with it by 16 KiB.
- A gateway that is more than a minute behind has a gap. No simulation yet gives gateways a CPU limit, so how far they fall behind in a long overload is not known.
- Two gateways that cannot reach each other cannot use the shards that the other leads. Benching one cures only one direction.
