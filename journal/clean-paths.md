# A partition's connections prove their paths together

## The problem

ACKs were [thinned early](acks-and-repeats.md#thinning-more-on-a-busy-worker) only on a worker that was 65% busy. So [a faster worker drew more packets](way-of-a-packet.md#open-a-faster-worker-draws-more-packets)
from the same phones: 0.58 a message on `mix-rooms`, against 0.1.0's 0.34. Each received packet costs about 3 µs by AF_XDP, and twice that on sockets.

The load was only a stand-in. What thinning risks is that a path's first loss makes one message late by up to 500 ms. A connection proves its path in 192 packets, and most end before they have sent so many.

## Options

| option | verdict |
|---|---|
| A lower mark of load | Tried twice before. The next gain in speed would bring the problem back. |
| Six packets of probation for all | With 12, ticks' p99.9 on `cellular.toml` had been 145 ms, against 67 with a long probation. |
| Six on paths under 8 ms | Not built. It would mend the benchmark alone, and make a short lossy path worse. |
| Count all of a partition's packets and losses | Not built. A few wired downloads would speak for a crowd of phones, and one bad phone against all. |
| **Count each connection's first 192 packets, and its first loss** | Chosen. That is the rate of the very harm. |
| The same, with no probation at all | 0.453 packets a message against 0.460, and 0.225 against 0.230. Not worth a third case. |

A packet that arrives earns 1, and a first loss costs 4,096, so the late messages stay a quarter of what p99.9 allows. Paths count as clean from 8,192. The balance stops at 32,768, so seven losses end any trust.
A client never has enough connections for it. Seeds have few too, so two in five start with a full balance.

**A busy worker still thins early, as 0.1.0's did.** Phones on real cellular networks will seldom count as clean, and that rule is what protects their gateway's capacity.
There the load still decides, but decides little: at 2% loss a short probation had saved under 2% of the packets. Between those two, at about 0.1% loss, a faster worker can still draw more ACKs, and repair sooner.

## An answer's FIN

`confirm_answers_lazily` saved a packet in four on a busy worker, and was off in the gateway because a lost answer would be late. It now goes by the same evidence. For that reason the gateway turned it on for a while, which [was wrong](#a-clean-path-that-turns-lossy). It is a flag again, and off.
The library's default stays off: only the application knows whether it waits for an answer's outcome.

## What each gains

One worker on the wire with `xdp-both`, thin LTO, two runs each of one build with switches. The worker was under 65% busy in all.

| | | µs a message | packets in | bytes a phone |
|---|---|---|---|---|
| `mix-rooms`, 10,000 | Before | 7.42, 7.48 | 0.57 | 4,752 |
| | Early thinning, for 250 ms | 7.11, 7.32 | 0.39 | 5,030 |
| | **For 500 ms** | 6.87, 6.79 | 0.26 | 5,158 |
| `mix-requests`, 10,000 | Before | 15.98, 15.04 | 2.20 | 4,528 |
| | With lazy FINs too, for 250 ms | 13.65, 13.88 | 1.50 | 4,614 |
| | **For 500 ms** | 13.63, 13.41 | 1.35 | 4,850 |
| `mix-large`, 7,000 | Before | 31.83, 32.61 | 3.35 | 6,482 |
| | With lazy FINs too, for 250 ms | 31.77, 31.16 | 3.01 | 7,382 |
| | **For 500 ms** | 30.62, 31.22 | 2.85 | 7,682 |

The first run of `mix-rooms` was invalid. On `harbor.toml` at 15,000 phones, packets in fell from 0.55 to 0.46.

On `harbor.toml` at 20,000, where the worker had already been busy at times, no gain in CPU showed: 7.89 µs against 7.91.

**The price is memory**, since what was sent is kept until its ACK: 7 to 19% more than just before. A busy worker already paid most of that.

## A clean path that turns lossy

**Our wrong guess was that the past bounds the harm.** Seven losses end the trust, but every connection that was thinned by then still pays for its own first loss.
These are 0.1.0 and then the design above, on sockets, with 3,000 phones of `harbor.toml` or 2,000 of `mix-requests`. *Turns lossy* is a blackout of 5 ms in every 250, after 7 clean seconds.

| | | packets in | p99, ms | p99.9, ms |
|---|---|---|---|---|
| 1% loss, 40 ms | `harbor` | 1.09; 1.10 | 62, 62; 64, 64 | 143, 147; 156, 184 |
| | `mix-requests` | 2.22; 2.23 | 69, 74; 74, 73 | 190, 231; 246, 218 |
| A blackout of 0.2 s, 0 ms | `harbor` | 0.63; 0.54 | 109, 110, 103; **120, 125, 122** | 236, 240, 228; **280, 358, 277** |
| | `mix-requests` | 2.19; 1.49 | 125, 139, 142; 134, 135, 122 | 300, 280, 291; 278, 279, 261 |
| The same, 40 ms | `harbor` | 0.92; 0.67 | 190, 190, 192; 193, 189, 196 | 355, 330, 339; 341, 318, 384 |
| | `mix-requests` | 2.21; 1.69 | 202, 205, 196; 203, 204, 205 | 367, 365, 357; 390, 385, 381 |
| Turns lossy, 40 ms | `harbor` | 0.93; 0.67 | 52, 54, 54; **59, 60, 55** | 136, 142, 133; **228, 358, 135** |
| | `mix-requests` | 2.23; 1.82 | 52, 52, 52; **66, 68, 69** | 147, 151, 158; 158, 166, 160 |

At 1% loss paths never count as clean, and **nothing is gained**. We do not know why p99.9 was higher there. On a busy machine one pair had it the other way, 187 against 138.

No gain may cost 5% of delay under loss, so **a threshold of load came back**: clean paths are thinned early from 45% busy. A message takes 0.73 of 0.1.0's CPU, so that is about where 0.1.0 reached 65% and took the same risk.
Below it a saved packet buys no capacity. When the worker gets a tenth faster again, `EASE_PERMILLE` must follow.

With that mark, no lazy FINs and the new scheduler, in two runs each with thin LTO. 0.1.0 is first:

| | µs a message | packets in | bytes a phone |
|---|---|---|---|
| `harbor`, 15,000 | 10.56, 10.30; 8.35, 7.84 | 0.51; 0.52 | 4,198; **4,642** |
| `mix-rooms`, 8,000 | 8.73, 8.41; 6.37, 6.53 | 0.31; 0.35 | 5,374; 5,534 |
| `mix-rooms`, 10,000 | 9.10, 8.20; 6.60, 6.50 | 0.32; 0.35 | 4,992; **5,270** |
| `mix-requests`, 7,000 | 24.1, 22.4; 16.8, 15.6 | 2.20; 2.20 | 4,651; 4,826 |
| `mix-large`, 5,000 | 46.8, 44.2; 33.2, 35.1 | 3.33; 3.22 | 8,192; 7,634 |

Both ways together, packets are at most 3% more, where they had been 18%. Phones' own are up to 11% more, for 70%.
On the path that turns lossy, p99 was 58, 54; 52, 57 ms on `harbor`, and 52, 51; 53, 51 on `mix-requests`. **`harbor`'s p99.9 was still higher**, at 201, 140; 215, 345, with as many ACKs as 0.1.0 had. That has another cause, or is chance.

## What is left

A census of `harbor.toml` from qlogs, for each delivered message: 0.125 lone ACKs in and 0.034 out. By the workload's arithmetic most of the first answer a quiet phone's only packet in a second, which a long path asks for anyway.
A delay of over a second would save about 0.025, on short paths only, and was not built.
