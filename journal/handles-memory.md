# What a phone costs on the handles

## The problem

A phone of `harbor` took [9.5 KB through the handles, and 5.3 on handlers](figures-of-0.2.0.md). The target is 6.

## The account

We counted live blocks by size in `harbor_async` with 4,000 phones of 6.8 streams, 14 s into a run, and rounded them as mimalloc does. Owners are inferred from sizes and counts.

| | block, bytes | a phone | now |
|---|---|---|---|
| tokio's task for each stream | 256 | 1,750 | |
| The example's boxed futures for rooms and ticks | 160 to 320 | about 680 | |
| Its task for each phone | 128 | 130 | |
| A link for each stream | 112 | 760 | |
| An inbox for each | 96 | 650 | |
| A boxed writer for each | 64 | 440 | **0** |
| The rare part of each sending half that is not compacted, which holds its link | 112 | 270 | **150** |
| A connection's shared state | 640 | 660 | |
| Its hold, bridge and offer, and the lists of inboxes and compacted writers | 16 to 128 | about 400 | |

That is 5.7 KB. It is more than the difference, since the handlers' gateway has state of its own, which we did not count.

## What was cut

- **A writer is two words, inside its `SendStream`.** It had its own reference to the connection, which the handle has too. Whether it is finished went into a spare byte of the link,
  and the code of its drop to the connection. That also spares each stream an allocation, and two writes to a count that all workers share.
- **A reset is boxed,** so the rare part has 64 bytes for 104.

## What was not

**6 KB cannot be reached with a task for each stream,** since the program's own tasks and futures are 2.6 KB. [A task for each phone](beside-quinn.md#harbor-on-the-handles-missed) would improve the example's
figure, and no other program's. Of the library's 2.6 KB, making links and inboxes only on first use could save up to 1.4 KB, less what holds each reader's waker. That needs a lock where
a send now has none, and was not built. Nor was boxing the shared state's rare queues, which would save 128 bytes.
