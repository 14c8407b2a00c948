# A move to a gateway that had just failed lost acknowledged bytes

## The problem

[The lab](../moves-tested.md) lost 37 connections to cuts of one link, with every process alive, and three confirmed uploads
to kills. There were three causes:

1. A source sent records to a silent target for as long as that was on a roll, which is up to 1.9 s, or for ever if only the link was cut.
2. An answer belonged to its link, by its place in the order. When the link ended, the source dropped the record, often the only copy.
3. A record carried bytes that the source had acknowledged and nobody had read.

## What closes it

- **A record has one answer, on any link.** The source numbers its records and keeps each until it is answered. After a link's end it
  *recalls* the number on the next link to the same process. The target repeats its answer, or refuses the number for good, so a record
  that is still on the old link cannot be adopted later. No record is sent twice.
- **What has no answer goes back to the source's application.** That is once the target's successor is seen, after the idle timeout and 5 s
  with no link, or when the source stops. The handler is restored for its last calls, with `MoveUnanswered`. Nothing is sent, since the target may have used the keys.
- **Unread bytes stay, unless the handler says otherwise.** A source cannot know whether a dead target read them first. To offer them
  again may repeat them, and not to may lose them. So by default the case cannot arise. A publisher under back-pressure always has unread bytes,
  and says with `moves_unread` that a repeat is the lesser harm.
- **A connection is sealed only when its target has just answered.** That costs a round trip in which the connection runs on, shared by all
  that wait. No data rests on it. It narrows the time in which a failure costs connections, from seconds to one round trip.

| option | why not |
|---|---|
| Send the record again on the new link | It needs the same memory at the target, and up to 64 records of 256 KiB on a link that has just healed. The claims also assume that records spend under 30 s on links. |
| Serve the connection again once the target is dead | The target may have sent with its keys, or passed it on. |
| Skip packet numbers, and serve it again | No nonce repeats, but the target may have acknowledged bytes that the source never had. |
| Never move unread bytes | An evacuation would end exactly the busiest publishers. |

## Tests

The simulator's rule `confirmed data` has two halves: no handler is dropped with unread bytes unless it allows that, and every record of a living
source ends in some handler. Its handlers now leave bytes unread. `planted/moves/` has a patch for each half, and one for a recall that is always refused.
