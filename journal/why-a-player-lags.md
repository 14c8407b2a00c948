# Showing why a player lags

**Problem.** A model that tried 0.1.0 as a studio would gave a phone 20% loss on its uplink. Its p99 delay went from 60 to 144 ms, and the gateway's `Stats` showed
no loss and 30 ms. A phone that had been gone for 12 s looked the same.

**Decision.** `Stats` has a recent share of loss for each direction, the round trip's mean deviation, the time since the last packet, and the route.

| Option for loss | Outcome |
|---|---|
| Totals of packets received and missing | Not built. After an hour of clean play, a bad minute reads as 0.3%. Support looks once, so the application would have to sample every connection. |
| `packets_lost / packets_sent`, which 0.1.0 has | The divisor holds bare ACKs, whose loss nobody reports. A gateway that mostly listens understates its loss. |
| A moving average | Not built. With a weight of 1/128 it needs 128 packets to show two thirds of the truth, and a quiet phone takes minutes over those. |
| Counts for blocks of packet numbers, touched only at a gap | Not built. It costs nothing for a packet, but has the same wrong divisor, and takes 16 bytes. |
| **Two counts of a byte, halved together at 256** | Right from the first packet. Halving rounds down, by about a quarter of a percent, so the shares are whole percents. |

Incoming loss has its own note of the next number. The ranges that are kept for ACKs leave out withheld packets, so each later one would have counted the same gap again.

Jitter is RFC 9002's `rttvar`. RTP's measure of arrivals needs the sender's clock, which QUIC does not carry.

**Cost.** Six bytes, in `Connection`'s padding. A comparison and two increments for a packet, and an addition for an ACK. The handles' copy grew from seven words to eight.

**Seen.** In `faults/stats.rs`, 20% loss one way reads as 14 to 26 in that direction at both ends and 0 in the other, and as 0 a minute after it ends.
