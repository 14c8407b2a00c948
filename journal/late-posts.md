# Posts follow their stream to the successor

## The problem

A phone sends a line and closes, just before a deploy's freeze. Its bytes are confirmed, and only the old process has them. Its task
posts the line to another player, whose connection has passed, and got `Gone`, or `Moved` from the stay that the manual asked for.
That happened [153 times in 147 deploys](bugs/deploys-4-a-relay-finds-its-receiver-sealed.md). Two known issues had the same root:
a post without a stay, or a parked stream's drop, between the last copy and the commit made the successor close the connection.

## The design

A post takes one of three ways, by when it comes. Each hands on to the next under the slot's lock, so one thread's posts keep their order.

| it comes | it goes |
|---|---|
| Before the queues are last applied | In the connection's record, as ever |
| Before the last records | In a record of its own, which the successor queues before it serves |
| Later | In the queue of late publications, now `Late`, by the same calls on the line |

The seal lets posts into the connection's queue. If the take-over fails they are applied there, with no code for that. At the commit
each worker marks its slots as passed, and moves what came after the last records. A push to such a slot goes to `Late`. Keys last
through take-overs, so a post finds its stream in any later successor. The usual path gains one load of a flag that nobody writes.

Posts never wait, so `Late` bounds them as a queue does: past half of the memory budget, one overflow stands in for a stream's posts,
and the successor resets it.

A parked stream's drop is several steps: a reset, a release, and the notes for the successor. If the gate is open, the drop now
holds the stream meanwhile. If the connection is sealed, the whole drop is one job for its worker, which lapses if the connection
passes. The successor then goes on from the parked state, as it would for a drop a moment later.

## Not chosen

- **Only the late way.** My first plan, and it is wrong. A task can post and then park between the last application of the queues and
  the last copy. The successor's task would send the next message before the late one had come.
- **Only `Poster` follows, and `ConnectionRef::post` does not.** It needs a flag in each post, and a handler's last call would go on losing
  what it relays.
- **A stay that succeeds after the move.** Then nothing tells a ticker to stop, and the phone gets each tick from both processes. Now the
  application says which it is: a stay for what the successor does too, and none for what only this process has.
- **Refuse in the last moment.** The caller cannot know whether the commit will come, and has nowhere to keep the message.

## Found on the way

The seal only stopped a queue from *becoming* scheduled. One that held a group's harmless `Supply` went on taking calls after the last
records, and those were dropped with no error at either end. The seal now covers every push.

## What remains

0.1.0 takes nothing late, so a roll-back refuses or closes as before. If the successor ends first, `HandedOver::is_complete` is false.

## Tests

`tests/take_over_handles/relays.rs`: three of its four failed before, with `Gone` or a closed connection. The fourth guards the failed
take-over. `faults/take_over/bystanders.rs` plays each of the three ways, the roll-back and the bound on the virtual clock.
