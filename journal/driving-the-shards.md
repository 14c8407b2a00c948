# Driving the shards from the workers

`moorline-log` has no threads, clock or sockets. This is how `moorline-core/src/shards/` runs it.

## The problem

With homes and keepers a clustered core held 4,000 to 6,000 phones at a p99 of 10 ms, where a lone one held 20,000, and half of
it was idle. A room's median was 6 to 7 ms. A message crossed up to four links, and lingered before each for 250 µs times
the number of links in the last flush, up to 2.5 ms. The constant had reckoned with two hops.

The new log also has four hops: to the leader, to the followers, back, and out to the readers. So the driver may add next to no
wait of its own, and no lock or thread may carry all of a gateway's messages.

## Who runs a node

| option | why not, or why |
|---|---|
| One node under one lock | Twelve workers would share one core's worth of ordering. |
| A node for each worker, on its thread alone | Siblings with other numbers of workers would have to route each frame by its shard. Each of a message's hops would also cross threads twice, and a busy worker takes mail only after its pause of up to 0.5 ms. |
| The link's worker does all that the link brings | No hop between threads. But there is one link for each pair, so in a cluster of three, two workers of twelve would order everything. |
| **Sixteen nodes, each under its own lock, served by whoever comes first** | Chosen. |

Only the last was built, so the others' costs are reasoned. Sixteen is part of the links' protocol: node `i` speaks only with
node `i`, and the driver never reads a frame. A submit or a link's bytes set the node's bit in one word. Each worker takes marked nodes
one at a time, just after it has read its sockets and just before its links and phones send. So a handler's message leaves in the round
that read it, in one packet for each link. Workers that come meanwhile take the nodes that are still marked.

Each turn begins at another node. In a fixed order, the first ones took all the room that a full link made: of 24 rooms that flooded one link, the least
got 4 messages through and the most 163.

A marked node keeps a worker from sleeping, but does not end its pause. With many workers some bit is nearly always set, and
nobody would ever pause. Timers belong to one worker for each node, and all fall on multiples of 100 ms, so they share packets.

A lone gateway runs the same sixteen nodes with one copy of each shard. They start at the first room, and a client links none of it.

## Raw groups on the ledger

A player's message bears its seat's turn, and a later join can fence it, since the phone will send it again. A stock phone cannot.
So a raw member uses its turn only to listen, and its messages are `Post`s, which nothing refuses. The node's queue is their only
holder, and the log takes each once. A join and a leave are entries in the same queue. That alone gives a gateway's order of
acceptance, a greeting that is true, and a FIN that is a receipt. It replaces the replica's queue, its bounds, its set-aside seats and its doubts.

Each `Post` begins with 8 bytes that name its author, so that the replay after a move can leave out the member's own.

## A player's own message

All of a room's streams share one local log, but an author hears one byte in place of its message. A post for each member was what the
prototype of rooms did. Seating the member again with its owed bytes would race with a large group's sweep, whose cursors lag.
So a member has *inserts*: bytes of its own at an offset of the shared log. One that may wait does not wake its connection, and leaves with the next frame.

## When a member is told

Silence does not show that a room is quiet: a gateway that is cut off with the old leader hears nothing of the new one. Pinging the leader
would not show that. So a shard with seats here that has brought nothing for 2 s gets a `Mark` through its log. A busy shard costs nothing,
and an idle gateway at most one entry for each of its shards in 2 s. Waits are counted in ticks, so a gateway's own pause ends nothing.

**A wrong guess.** The first rule gave code 3 after 6 s with no item, plus three of the slowest link's round trips. In the simulator's overload, where
links are up to 2.5 s behind each way, 7 of 29 seeds then reset members or could not evacuate. A congestion window that opens at that
pace queues for far longer than any multiple of the round trip. There were three causes:

| cause | cure |
|---|---|
| A slow shard was taken for a stalled one | Code 3 after 6 s needs evidence: one of the shard's copies has no link, and [no repair is in prospect](bugs/annals-1-rooms-delay-the-beats.md#on-raft-and-shards). A quiet shard's copies are pinged, so a dead link ends. With all links up it takes 60 s. |
| A mover's position had left the 10 s of history | A gateway whose links are slow keeps history for longer, by twelve round trips. |
| The log dropped the feed of a reader that was 10 s behind | It keeps a feed while its gateway is heard. |

The first two left 2 of 29, and all three left 1. None failed once nodes shared their memory (below) and the planner benched less.

**Another wrong guess.** Each node first had a sixteenth of the logs' memory. With a budget of 64 MiB, one message of 1 MB behind slow links then made its node
short of memory, and it dropped the feed of a live reader, while the gateway was nearly empty. A node may now have whatever the others leave.

## Slow members

This was the first design. [Publishers now wait](waiting-for-members.md) for members on other gateways.

No gateway slows another's publishers any more, short of a reader that is 4 MiB behind a shard. A member is judged beside those on its own gateway.

We tried to judge it as if a member elsewhere always kept up, which is what "too slow" should mean once nobody waits. That reset a
phone which was reading an 8 MiB burst at 2 MB/s, after 800 KB, and made more members fail when a bound was cut. It was dropped. Instead the
local log has a hard limit, a quarter of the budget or 48 MiB, and far less when memory is nearly gone. Whoever keeps half of that is reset.

## Exits

A gateway's own unconfirmed `Post`s hold it for as long as it takes. Its copies hold it until the planner has moved them.

If all gateways leave, nobody can take the copies. Each leaver then tells its siblings when it has finished, and holders go once all have.
A sibling that is silent may be dead or cut off, and no gateway can tell which. It is awaited until the deadline, and no longer. So a cut that heals
within the deadline loses nothing, and a dead machine holds up only the stop of a whole cluster. Past the deadline, a cut-off gateway's
unconfirmed messages are given up with an error. Sending them to the next log could have them heard twice.

## What the simulator found

The groups' checker is unchanged, but for its count of leftovers: a shard's tables stay when its rooms have gone, and a ledger keeps a room for a minute after a move.

- A shutdown ended a member's feed with no reset. A close that was waiting for that member's FIN then said that all was delivered. It showed in 2 of the first 100 seeds.
- Two gateways of five that can send and cannot receive stalled others' rooms, in 5 of 120 seeds with two faults. The planner took two slow gateways of five for an overload. It now benches both, and those 120 seeds pass.
- With every link a second behind, the planner benched one gateway after another for as long as that lasted: 36 epochs of one shard in 90 s.

After those fixes but the last, 100 fresh seeds of each of the seven modes passed. Phones a core have not been measured with this driver.

Five planted bugs (`planted/shards/`) were each caught within 22 seeds: no barrier at a move, a mover's own messages replayed, its owed bytes left
behind, a FIN ahead of its leave, and an exit with two messages unconfirmed.
