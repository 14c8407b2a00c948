# Drains and confirmations, tested on real processes

A model that had written none of it tried to break what [drains](drains.md), `close`, `delivered`, `stop`, dropped readers and `discard` promise.

## The method

A server, a process of 20 to 120 phones and a relay ran side by side. Each phone drew its own path: 10 to 120 ms, an uplink of 1 to 100 Mbit/s, 0 to 15% loss, reordering, and a cut of up to 2.5 s.
Each half of each stream drew a size, a pace and an ending, and each reader read, paused, stopped, dropped, discarded or waited for the connection's end. Then one end closed, or both, or the server drained, or
nothing happened. Variants added moves between workers, members, parked readers, a second drain, drains among handshakes, 90 streams at once, windows of 4 KiB, a budget of 2 MB, changing ports and paused processes.

Both ends logged every call against one clock, and a checker compared the logs. An `Ok` needs a reader that had every byte, or that left only after they could have come. A stream that is not lasting must not be cut
before its time, a drain must close soon after the last stream, and a quiet connection must be quiet. A planted lie of one byte was caught in 33 connections of 40.

The peers were this release, 0.1.0, quinn and aioquic, each as client and as server, in over 6,800 connections. **No `Ok` was false, and no two ends talked without end.**

## What it found

| Fault | State |
|---|---|
| [A candidate that waited behind a drain ended the failover](bugs/standby-ends-the-failover.md) | Fixed |
| [A drain waited for a reset that quinn never sends](bugs/drain-waits-for-a-reset.md) | Fixed |
| [`draining` gave a stale time](bugs/stale-time-after-a-second-drain.md) | Fixed |
| [A drain's close overtakes the last confirmation](bugs/drain-closes-on-the-last-fin.md) | Fixed for a new address. [For reordering](bugs/late-packet-before-a-close.md), fixed in our client only |

A phone whose own close is lost holds a drain like one that has vanished. No server was seen to end by a phone's stateless reset, probably because the phone's first connection ID has no token.

**False alarms.** aioquic reports no stop after its FIN, and calls a stream finished when its reset is acknowledged, so its sender's state must be read. quinn's `stopped()` never returns after its own reset.
What a group publishes after a member's own `close` is not that close's to answer for.

## The price of stopping another stack at once

One end posts 3 to 300 KB, finishes and closes. Its peer is an echo that gives up both halves at a stop. The cells are the echoes that read everything, over the same mix of paths without cuts.

| The closing end's reader | To quinn, from a client | From a server | 0.1.0 to quinn, client and server | To this release |
|---|---|---|---|---|
| Kept | 43 of 53 | 50 of 53 | 44 and 50 of 53 | 53 of 53 |
| Dropped | 1 of 56 | 0 of 56 | 45 and 49 of 56 | 56 of 56 |
| Discarded | 41 of 41 | 41 of 41 | No such call | 40 of 41 |

So `let (send, _) = open_bi()` towards such a peer must become `discard`, as the upgrade step says. The closing end gets an error unless quinn had acknowledged everything before its application gave up. The one miss with `discard` was 300 KB at 15% loss and 120 ms, which took over `close_timeout`.

## The reviewed faults

| Fault | Result |
|---|---|
| 1. A close beside quinn's upload | 1 MB in 0.53 s, 3 of 3 |
| The same, with the upload on the other half of that stream | 1 MB in 3.4 to 3.6 s, 3 of 3, against 0.42 s if `delivered` is awaited first. The close withholds ACKs for a quarter of its time before it stops that stream. |
| 2. Early answers | 65% of the rate, with `stop` and with a dropped reader |
| 3. A limit of 0, from aioquic | 5,000 of 5,000 bytes, and both closes `Ok` |
| 4. ACKs without end | 4 datagrams in 20 s |
| 8. A drained unit | It stays down |

A C program built with 0.1.0's header ran on this library through a drain. It ignored the new event, and had its echo whole.
