# Rule 1: one owner, one queue

## The problem

A connection is touched by its packets, its timers, room messages from other cores, a tick thread
and moves. Every stack that lets two of those meet under a lock pays for it in each packet, and the
ones that queue per worker reorder operations when a connection moves.

## What was built

`endpoint/directory.rs`. A slot holds one state word (tag, owner, "closed", "scheduled") and the
connection's queue. A connection ID decrypts to slot and tag, so a packet finds its connection by
indexing a vector, with no hash table. A partition's inbox holds slot numbers and mail.

## What changed from the design

**The state word changes only under the slot's lock, and the inbox is written under the same lock.**
The design had a lock-free word, with wake-ups passed on by former owners. On paper that has three
races: a wake-up chasing a connection through several moves, a wake-up overtaking the connection
itself, and a push meeting a close. The queue needs a lock anyway, since it holds `Bytes` and boxed
closures and the core has no `unsafe`. Doing the word and the inbox inside that lock removes all
three: a wake-up goes to the partition that is the owner at that instant, a hand-over changes the
owner and posts the connection as one step, and arrival always brings a turn. A stale wake-up is
simply ignored. Readers (the packet path, the reset decision) still load the word without a lock.

It also made the auditor exact. If a queue holds an operation, the owner's inbox must already name
it. With the lock-free form, a pusher that was descheduled between the two steps would have looked
like a lost wake-up, and the auditor would have needed a grace period.

**The guard applies the queue before anything else.** The design lets the owner act directly "when the
queue is empty". The guard checks the scheduled bit before every use, packets included. That is one
load, and it means that a packet that arrives together with queued sends shares their reply.

**Queues are bounded by cost class.** Reserved sends are bounded by the allowance and are never
refused. Posts stop at 16 MiB, and are then replaced by an operation that resets the stream, so the
loss is explicit. Misrouted packets and unreliable datagrams stop at 256 KiB and are dropped.

**A sleeping flag in the inbox decides who pays for wake-ups.** Only a partition that has declared
that it will sleep is woken. One that merely pauses under load is not, so a message between busy
cores costs two uncontended locks and no system call.

## Moves

A move is a value of the connection's "what next" function, so it happens between turns and nowhere
else. Timers need no hand-over, because they are derived from the connection's state on arrival. IDs
carry a stamp (secret, epoch, partition). A move and a key rotation both merely make the stamp stale,
so they share one reissue, and the next waits until the peer has retired the last.

For load, a partition above 60% whose smoothed load is 3.5 points above the idlest's gives it an
eighth of the gap twice a second, measured in datagrams. (The first rule, 15 points for a second, left
cores idle while one overflowed.) It skips quiet connections, which are not worth the packets
that a move costs, and any connection that is more than half the gap, which would only reverse it.
