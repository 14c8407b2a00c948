# Deploys under faults

The question was whether anything that a client saw confirmed is lost, repeated or reordered in a deploy, and whether anything hangs.

## The runs

Two servers followed the manual, and exited as soon as they might. One was on the handles: it awaited a store, counted in shared
state, relayed through a group, opened streams, discarded, closed, and forwarded to a backend over a lossy connection that it had
dialled. The other had handlers, and was built against both this release and 0.1.0. A third of 30 phones were quinn. They lost up to 12% of
their packets, and reset, stopped, closed and aborted at random. Successors came singly or in pairs, and were paused or killed at random moments.

A record counted as confirmed by an answer, a delivery or a clean close. Each had to be in the store, the group and the backend once,
and in order in the first two. A store that dropped one record in 3,000 was caught.

| after the fixes in `bugs/deploys-*` | deploys | successors killed or paused | records | wrong or hung |
|---|---|---|---|---|
| Handles, 10% loss | 156 | 58 | 673,498 | 0 |
| Handles, stores of up to 8 s, timeouts that drop parked streams, each old process drained | 59 | 22 | 464,655 | 0 |
| Handlers, either release at random, a quarter of them not saved | 147 | 46 | 310,378 | 0 |

The first runs were clean only because no task stayed behind. Slow stores found `deploys-1`. Reading found the other four.

## What looked like a fault

- **quinn reported a stopped stream as delivered**, in up to 6 of 11,000, and only in runs with deploys and paused servers. In all four cases with one stream
  on the connection, quinn had already received STOP_SENDING. Its `stopped()` seems to give `None` if it is polled only after the stream's state has gone.
- **A quinn handshake stalled** until the server's timeout, with no deploy, on a path that lost and reordered. quinn had sent 27 STREAM frames, and
  never sent its Finished again. Probably its window was full of packets that the server could not yet open. It was not traced.
- **One quinn dial timed out** in about 12,000, while old processes were paused for up to 1.2 s. It was not traced.
- **A few phones got a reset or a timeout in place of a close.** They were about as many as the closes that the path would lose. Two came in a run with no closes, and may be the stalled handshake.
