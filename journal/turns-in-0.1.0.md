# A turn is room

## The problem

A waiting writer's turn only woke it. Whoever ran first took the room: a sibling's backlog in the same loop, the first task in the executor's
order, or an echo in the packet that brought the ACK. The order repeated from ACK to ACK, so the same streams got nothing for as long as the others had data.

## The options

| Option | Verdict |
|---|---|
| One claim, for the writer that was woken, and no other wake-up until it is used | The review's proposal, not built. A game that reads its events once a frame would serve one stream a frame. And a claim leaves 4,800 bytes in flight to everybody, which is all of a small window. |
| Hand the writer allowance of its own | Not built. A close and a shrinking window would have to take it back from every stream. |
| Fair queueing by bytes, messages included | Not built. A tick of 30 KB/s beside 50 downloads would be held to its even share, and overflow. |
| **Any number of turns, each of which lowers the others' ceilings** | Kept. Bytes still come from the one atomic word, under the ceilings of that moment, so P1 and the close reason as before. |

## How it works

- The room that an ACK frees is divided evenly among the waiting streams of the highest priority, in parts of at least 2,400 bytes, or half of a smaller window.
- A stream keeps its turn until it has had that much, over several ACKs if need be. Older turns come first.
- A turn lapses 100 ms after its stream was woken, or 2 ms after its last use. That takes a timer, which [feeds](feeds.md) had avoided.
  An unused turn is then parked until 1.1 s, as a poller's is from the start. Parked turns keep at most a third of the window together.
  A writer that comes later still may take up to 2,400 bytes of the room for messages, so a wake-up gives something on any executor.
  When more goes unused than that, [turns wait only 2 ms for a while](bugs/core-3-4-absent-writers.md).
- A bulk send joins the line if a stream waits that it does not outrank. So does a `try_send` that is cut short.
- Once 8,400 bytes have gone ahead of the line, the stream that has waited longest has 1,200 of the messages' room, but not during one of Keel's dips.
- A stream that comes straight back from its turn with more than a message's worth waits as bulk, however small its pieces.
- A stream with no rival gets no turn, and a heavy connection's streams [share its turns](feeds.md#siblings-on-a-heavy-connection) as before.

## What failed on the way

Bytes in 5 s, from `tests/streams/shares.rs`.

| Version | Result |
|---|---|
| Each holder of a turn could take all of its turn from whatever room there was | A backlog robbed a writer of the same 43 bytes for ever: 268,376 against 91. Hence the seniority. |
| A turn that began on a scrap of room stayed at 2,400 bytes | The next stream had the whole of the next ACK: 1.6 MB against 4.0. Such a turn is now topped up to an even part. |
| It could be topped up again and again | One of 33 streams had 58,736 bytes, and the rest about 31,000. Now only once. |
| A stream waited for the last byte of its turn | A writer of 1,000-byte pieces took a whole message for each rest: 194,459 against 96,646. A rest of up to 600 bytes is dropped. |
| The lower priorities went round by cursors | The higher stream moved those too, and the last of seven got nothing. They now go by how long they have waited. |
| A woken writer took its turn under the ceiling for bulk data | Under a connection window of 4,096 bytes a sibling's bytes lowered that ceiling after every wake-up. The new rule `P5 turn` found it. What a writer was woken with may now come from the messages' room. |
| Every use of a closing connection ended all turns | Two seeds spun. We put it down to a group's member that lost its turn before it could send, and they passed without it. |

Two equal downloads now differ by at most 1.5 times in that test, whichever way each is written.

## What is left

A download beside 20 loops that each try 1,000-byte messages every millisecond got 14 KB where they got about 100 KB each. It moved at least
every 0.6 s. Those loops have their turns and the messages' room as well.

A tester then found [five more faults](bugs/turns-2-3-4-6-7-more-starvation.md), and a matrix of mixes [three more](bugs/mixes-messages-starve-siblings.md).

## Cost

Not measured in CPU. With no stream waiting, a change to a stream tests two more words. A writer that is woken and does not come keeps one part of the room
from its siblings for 100 ms: before turns were parked, eight of them at once held a download up for 282 ms at 500 kbit/s.
Senders that come seldom or never can keep a third of the window idle.
