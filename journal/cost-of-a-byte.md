# What a byte of bulk costs

## The problem

On `bulk.toml` the gateway took 0.89 cores and MsQuic 1.20, and the target is two thirds of that. Segmented sends,
sends without a copy into the stream, and thinned ACKs were in, but nothing had been tuned.

Figures marked * are of 2 workers and 100 phones on a machine that was also compiling. Runs there differ by 20%,
mostly in the kernel's cache misses, so the counts say more than the times.

## What the packets showed

A trace of the sends showed that the phone's 256 KiB window is the limit, and that it comes back in steps of 32 KiB.
Every step drew a train, and then **a packet of its own with STREAM_DATA_BLOCKED**, because control frames were
written only ahead of data. That was a fifth or more of all sends. Datagrams already reach 1,472 bytes, which is the
most that the phones allow, and more than quiche's 1,452.

## What was tried

| change | commit | result |
|---|---|---|
| BLOCKED shares the last packet of data | 609301c | 5,770 to 4,400 sends a second* |
| Bursts: full packets of one stream, planned once and with one update of the stream | 609301c | Building and recording a packet fell from about 8% of all CPU to 4%* |
| Adjacent acknowledged ranges are settled as one | 609301c | About 1% of all CPU* |
| Sleep through a lull, where a worker paused 16 to 32 more times after each download | c2c7ee2 | 1,630 to 1,320 wake-ups a second* |
| The nonce is built from whole words, to spare the cipher a stall | 131b22a | Too small to measure apart |
| `MSG_ZEROCOPY` | a0fddcd, removed | Sends cost 10% more, since loopback copies after all |
| Trains of 22 or 11 packets in place of 44, to stay in the cache | a0fddcd, removed | 10% and 22% more. A train costs what four packets do. |
| Sending from a socket that receives nothing | a0fddcd, removed | 1% more |

The last three took turns within one run, as `socket-edge.md` describes.

| cores at 200 MB/s* | runs | mean | of which user time |
|---|---|---|---|
| Before | 0.43, 0.38, 0.46, 0.37 | 0.41 | 0.133 |
| After | 0.46, 0.33, 0.37, 0.42 | 0.40 | 0.119 |
| MsQuic | 0.44, 0.41, 0.52, 0.49 | 0.46 | 0.171 |

That machine could not show the gain. An idle one did, with the referee, 4 workers and three alternating runs of 6 s:

| cores at 400 MB/s | runs | median | of which user time | against MsQuic |
|---|---|---|---|---|
| Before (8411894) | 0.900, 0.882, 0.887 | 0.887 | 0.34 | 0.73 |
| After (ab47b97) | 0.797, 0.740, 0.763 | 0.763 | 0.27 | **0.63** |
| MsQuic | 1.225, 1.210, 1.185 | 1.210 | 0.57 | |

So two thirds is met there, though not with 2 workers on the busy machine. Half is not: it would be 0.61 cores, and
the kernel's 0.50 and the cipher's 0.12 already come to that.

**The lone BLOCKED packet had hidden a fault.** On a path that suddenly narrows, it was the one packet to get through,
and so revealed the loss. Without it the black-hole test failed: the request for prompter ACKs rode on a full packet
and was lost too, so a second probe timeout of 270 ms passed. A sender limited by congestion always had that delay.
The request now goes as a small probe when a black hole is suspected.

## What is left

| | share* |
|---|---|
| The kernel | 65% |
| of which zeroing new pages for the payload | 10 to 18% |
| making a packet for each segment, and freeing it | about 25% |
| The cipher and header protection | 16% |
| The one copy, into the datagram | 3% |
| All the rest of ours | 15% |

The kernel's part is the same for every stack that segments, and is mostly misses on memory that the phone's core
read last. Splicing pages into the socket would avoid the zeroing, but nothing then says when a page may be written
again. Ring has no call that seals from one buffer into another, and aws-lc is no faster at this size
(`packet-keys.md`). Header masks in batches could save at most the 1% that they take, and were not built.

## Huge messages

`huge-messages.toml` took 383 KB a phone, against quiche's 241. Yet the streams held only 6 MB at the most, and
mostly under 1. Turning off the allocator's huge pages gave 140 KB in place of 304*, and purging after 10 ms gave
110*. So it was the allocator's slack, from two causes:

- **Windows grew for readers that were behind.** An echo is limited by the way back, but it catches up now and then,
  and each time its window doubled. A reader that leaves a quarter of its window unread must now keep up for two whole
  windows first.
- **Buffers came in every size,** and the allocator keeps up to megabytes for each size class on each thread. Copies
  for sending are now cut to 8 KiB, and a large receive buffer shrinks to a power of two.

Both are in 5859dbb. With 200 phones that gave 213 and 245 KB*, from 304. The allocator's settings were left alone,
since small messages gain from huge pages. With 100 phones, and the later change to mimalloc 2:

| two runs each* | KB a phone | peak, MiB | p99, ms | cores |
|---|---|---|---|---|
| Before | 476, 474 | 92, 97 | 9.5, 17.3 | 0.26, 0.36 |
| After | 210, 179 | 46, 46 | 14.2, 11.9 | 0.27, 0.31 |
| quiche | 231, 231 | 48, 49 | 12.4, 16.0 | 0.35, 0.35 |

Over 2% of that workload's messages are echoes of megabytes, so its p99 is the time that one of those takes.
The whole workload on the idle machine, at ab47b97:

| three runs of 6 s | KB a phone | peak, MiB | p50, ms | p99, ms | cores |
|---|---|---|---|---|---|
| Moorline | 164, 165, 166 | 66, 62, 69 | 0.34, 0.31, 0.35 | 8.7, 9.1, 9.1 | 0.45, 0.45, 0.42 |
| quiche | 241, 294, 252 | 81, 83, 71 | 0.28 in each | 9.4, 10.4, 11.2 | 0.68, 0.70, 0.69 |

Our p99 has hardly moved from the 9.3 ms that it was, and quiche's was 8.6 on that day, so the two are about level.

## Uploads

Echoes of 1 to 3 MB alone, in cores*. The referee was the bottleneck for every peer, so these are only a guide.

| phones | Moorline | quiche | MsQuic | quinn | s2n-quic |
|---|---|---|---|---|---|
| 60 | 0.29 | 0.44 | 0.45 | 0.53 | 0.58 |
| 40 | 0.26 | 0.27 | 0.27 | 0.32 | 0.33 |

Receive coalescing (`UDP_GRO`) was not built. The referee sends no trains, so it could not have shown a gain, and
every slot of the inbox would have to hold 64 KB. It should help with uploads through a real network card.
