# Feeds, priorities and queues

## The problem

A stream could be written in four ways, each with its own idea of the offset, and only a comment forbade mixing them.
The scripted tests in `moorline-core/tests/streams` showed these before any change:

| Fault | Before | After |
|---|---|---|
| A writer after 1 MB of other callers' posts, against a 32 KiB window | 819,200 bytes accepted | At most the window |
| 400,000 posts to a stalled worker, on a 2 MiB budget | 36.5 MB of heap, 0 counted | Within the budget, and counted |
| One post of 280 KB to an eager reader | Reset | Delivered |
| A download beside ticks, under a connection window of 100 bytes | One window, then nothing | Finishes, as under 1,000 to 5,000 |
| 180 polled frames of 1,201 bytes at high priority, beside a download on 8 Mbit/s | 0 accepted | 176, and 172 of 5,000 bytes |
| A tick after 200 of a download's packets were lost | Behind 158 packets of repairs | In the next packet |
| `resume_reading` inside `on_data`, with three messages in a packet | One read | All three |

## One feed, one account

`Feed` says who makes a stream's sends and is told of room. Posts stay legal from anywhere, since `Poster` and `send`
on one stream are documented. So the writer no longer keeps an offset: the one counter is in the `Link` that it shares
with the stream. A `Poster` adds to it at the call, and the owner adds any other post when it applies it. Refusing
foreign posts was simpler, but `ConnectionRef::post` can only say that the connection is gone, so they would have been
lost in silence.

That same signature is why a large post is delivered and not refused. The backlog's bound leaves out its largest
message. Two narrower rules fail: "overflow only if the backlog was already full" resets on a 1-byte post after the
large one, and "the first message is free" resets on a large one after a small.

## Priority for callers that poll

Putting a poller among the waiting streams does nothing: its turn comes while it is away, and the next waiter takes the
room. Handing it the room outright needs a timer to take that back, and holds up `close`. So a send that is cut short
makes a *claim*: lower streams' ceiling drops by its length, at most seven eighths of the window. No timer is needed,
since a stream that is held back is waiting for an ACK, and 4,800 bytes may always be in flight. Leaving an eighth of the
window was not enough: seeds found it to be one small packet, whose ACK the peer held for its whole delay. The lower
streams win the claim back at one byte for every seven that go ahead, so a poller that takes everything does not starve
them.

With only that, 154 of 180 frames of 5,000 bytes passed, and 174 of 1,201. Our guess was that the rest came just after
the window had shrunk. Letting a claimant share the room that is kept for messages gave 172 and 176.

Among equals a claim did nothing, and writers starved. [Turns](turns-in-0.1.0.md) now keep room for them too, and have a timer after all.

## Repairs

Sending strictly by priority would let a busy high stream keep a low one's last lost packet waiting for ever. So a
message passes repairs under the same budget as it passes fresh bulk: 4 KiB at once, and a ninth of the path. Half of
the fault was in admission, which subtracted all lost bytes and so did not even accept the tick.

## Queues

Every queued operation now has a bound. Counting each against the budget would have the tick thread and the worker
share a counter for every record, so the two short operations that fit in the directory's slot go uncounted.

## `resume_reading`

A handler that takes nothing and asks again is offered the same bytes again, for as long as it asks. Ignoring such a
call would save a careless handler from spinning, but would lose the wake-up of one that has only changed its state.

## The connection's edge

`Connection` calls an `Application`, and every `Handler` is one through a private supertrait. Wrapping the handler
instead would cost a second box and a cache miss for each packet. Passing it down every call would have touched all
of the receive path.

## What wider seeds then found

- A close refused a foreign post, and the writer's bytes behind it took its offset: a stream with a hole. The refusal now
  takes the feed from the writer.
- A message that was accepted during recovery had no room behind the repairs, and yet did not pass them if its priority
  was lower. Whatever is accepted that way now passes.

## Siblings on a heavy connection

A record of a real overloaded server showed an echo stream waiting 4.7 s while its bulk sibling moved every second. With
turns a second apart, every order that is harmless within a round trip becomes a stall. We found three:

- Waking a writer gives it nothing, so the first to run took the whole offer, and its unsent bytes then used up the room.
- The send queue is first come, first served, and the pacer let 13 KB of an accepted 52 KB out in a turn.
- Repairs always began at the first stream. A lost tick left behind 61 of a download's packets, on any connection.

Repairs of one priority now take turns, a packet each. While turns are far apart, the streams that are owed something
each get an even share of the room, and each turn begins with a little of every one. Shares alone, our first guess, changed
nothing in `tests/load/siblings.rs`. An ordinary turn pays a store and a few branches, which we did not time.

**Shared turns first admitted too much.** The shared ceiling was the room plus what is unsent, so it rose with each byte that was accepted.
Forty streams that began during a turn took 975,000 bytes, against 48,750 unshared. It now counts only what was unsent when the turn began,
and bulk data only as far as the sender's share of memory. The forty take 48,750.

| Option | Verdict |
|---|---|
| At most twice the room | A stream that accepted a large window before it became heavy would starve its siblings until that had drained. |
| The room, plus what each stream holds beyond its share | Exact and stateless, but every send would walk all streams. |
| **The room, plus what is left of the bytes accepted before the turn** | Kept. `Connection` had no four bytes to spare, so this shares the claim's box. |

Even shares also ignored priority. The streams of the highest priority that is owed something now have seven shares each, as they have
seven turns in eight otherwise. A stream that polls counts among the sharers while its claim lasts.

**The wait of 4.4 s after a cut, at 6.4 times capacity, is the length of one heavy round.** The stream had used its credit, and the
MAX_STREAM_DATA lay unopened. After the cut each of 400 talkers' turns opened a repair of 50 messages or more, and gave the handler all
of them in one call. The gateway's output fell from 550 to 65 datagrams in 250 ms. See [the scheduler](scheduler.md).
