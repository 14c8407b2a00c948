# Batches (GSO) that a host dropped were never noticed

**Found by** a review of 0.1.0, which had a firewall drop UDP of over 1,500 bytes, silently or with EPERM.

**How it showed.** A Linux client never connected, and a gateway sent 200 KB of 2 MB in 30 s.

**Cause.** An offload was judged only by its error codes, EINVAL and EIO. Repairs and probes were batched like all else.

**Fix.** It is judged by what arrives (`recovery/gso.rs`).

- Nothing is batched while a PTO is unanswered, or for a flight after a handshake's probe.
- Two round trips that each lose a batch, with no batch arriving between them, make the next 16,384 large packets leave singly. It takes four once a batch has arrived.
- A batch that draws EPERM is sent again singly, that once. It no longer ends a dial as `Unreachable`.

| Not chosen | Why |
|---|---|
| Switch it off for the socket | One peer that acknowledges selectively could triple the cost of everybody's downloads. The fault may also be one interface's. |
| The same after EPERM only | A rate limit in the firewall gives EPERM now and then, and would soon switch batches off for good. |
| A flag in each sent packet | Two packets with the same time of sending say as much, for no byte. |
| Try again at each of housekeeping's visits | A broken host would lose a round every 10 s on every connection, however little it sent. |
| A flag for the gateway | Nobody could guess that it was needed. |

**Wrong guesses.** The first version, "Send singly where a host drops batches of datagrams", counted each call of loss detection as a round. One burst of loss is found in several
calls, so it switched batches off for most lossy downloads, which costs CPU. These are the times that it did so in ten simulated downloads of 15 s, with no fault in the host:

| Path | 10 Mbit/s, 60 ms: first | now | 100 Mbit/s, 20 ms: first | now |
|---|---|---|---|---|
| 1% loss | 0 | 0 | 0 | 0 |
| 5% loss | 2 | 0 | 1 | 0 |
| 2% in bursts of 8 | 8 | 0 | about 45 | 0 |
| 5% in bursts of 20 | 9 | 0 | about 50 | 0 |
| A policer | 10 | 0 | not counted | 0 |
| Four flows at once through a buffer of 5 ms | 40 | 21 | about 75 | 0 |

The buffer that still draws 21 holds four packets, so that path does drop batches.

**Cost.** Four bytes, found in `Mtu`'s padding. A turn of one packet runs none of it, and nor does the ACK of a small packet.

**Tests.** Four in `faults/dropped_batches.rs`, which all failed before. The simulator's hosts gained the fault. On a round trip of 20 ms, 2 MB take 173 ms with batches, the same with EPERM,
and 1,415 ms with silent drops. We had guessed under 1,173, and the test's first draft said so. Finding the fault takes about 100 ms, but its losses end slow start.
We did not undo that cut, since real congestion can look the same. A handshake on such a host still costs a PTO, about a second, and two if both flights are batches.

**On real processes**, once each, with nftables dropping UDP of over 1,500 bytes both ways: `moorline connect` echoed 2 MB in 2.6 s, and in 0.15 s with EPERM.
