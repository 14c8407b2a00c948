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

Resident KB a phone as the ramp ends, with 10,000 phones on one worker and thin LTO. The three ran side by side, three times. The two cuts were not run apart.

| | KB a phone |
|---|---|
| Before | 8.6, 8.4, 7.8 |
| **Now** | **8.2, 7.8, 7.4** |
| Handlers | 4.0, 4.0, 4.0 |

That is a larger load than the 9.5 KB's, so only the difference of 0.4 to 0.6 KB is a gain.

## Phones held: not shown

Eighteen pairs of 30 s ran on the wire, a core each, with the handles at 85% of the handlers' 17,900 to 23,500 phones. The machine's load was 20 to 105, and **31 of the 36 runs were invalid**. None broke a promise.

| the valid runs | phones | p99, p99.9 in ms | within budget |
|---|---|---|---|
| Handles | 17,800 | 6.0, 18 | Yes |
| | 17,800 | 170, 228 | No |
| | 15,200 | 65, 105 | No |
| Handlers | 17,900 | 2.8, 7.9 | Yes |
| | 20,900 | 6.2, 65 | No |

Over all pairs a message took 1.13 to 1.66 times the handlers' CPU, with a median of 1.2, which suggests 82 or 83%. In one profile at 9,000 phones, tokio's thread had 10% of the samples, a third of them in
switching threads, and `Bridge::publish` had 2%. Nothing else of the handles reached 1%.

## What was not cut

**6 KB cannot be reached with a task for each stream,** since the program's own tasks and futures are 2.6 KB. [A task for each phone](beside-quinn.md#harbor-on-the-handles-missed) would improve the example's
figure, and no other program's. Of the library's 2.6 KB, making links and inboxes only on first use could save up to 1.4 KB, less what holds each reader's waker. That needs a lock where
a send now has none, and was not built. Nor was boxing the shared state's rare queues, which would save 128 bytes.
