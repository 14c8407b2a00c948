# Slow spells, and what a visit costs

A prototype on 0.2.1 held about 1.1 times the phones with three steps. None of them is in the product. This is why, and what a handshake's profile leaves.

## Yielding in a spell

A lone worker fails its budget at 70 to 90% busy when its host slows it for a moment. Handshakes and heavy flows keep their shares meanwhile, although they could wait. In the prototype, giving them only spare time for 100 ms
cut the spells that failed from 12 of 18 to 5. "Let handshakes and heavy flows yield in a slow spell" does that for 80 ms, which is short of the wait that brings a Retry, and only until the worker has been behind for half a second.

In virtual time, 400 players, four heavy phones and 125 dials a second, on a worker that is slowed for 80 ms. Each cell has four starts:

| Slowed by | Players' p99 before, ms | With it | The heavy phones' longest wait, before and with it |
|---|---|---|---|
| 1.6 | 19 to 26 | 11 to 15 | 29, 64 |
| 1.8 | 25 to 33 | 16 to 21 | 44, 68 |
| 2 | 34 to 40 | 22 to 27 | 54, 83 |

With no heavy phones, and only handshakes yielding, p99 was the same in three starts of four. So in that scene the gain is the heavy flows'.

**It was reverted, since `echoes_and_lines_keep_moving_in_loud_halls` then fails**, in all three forms that we tried. That looks like chance: of 64 starts, 4 pass the test's 2.5 s without the change and 5 with it, and the longest waits were 2.61 and 2.66 s.
So that test passes by its choice of starts, and any change of timing can fail it. We did not change it, and had no run of real processes to show that the gain was worth a new one. Shorten those rounds first.

## The other steps

| Step | Why not |
|---|---|
| Gather handshakes by default | [They then take 3.8 ms for 2.4](outside-the-connection.md#ciphers-and-handshakes), and no gain may cost them 5%. |
| `EASE_PERMILLE` at 380 | It is meant to follow a faster worker, and the plain build is no faster. It changes nothing near capacity. |
| A setting that faults the heap in | Not built. Only p99.9 gained, in the prototype. |
| Spread the tick thread's work | Harbor's protocol has ticks come from one thread that is no worker, as a game's would. Moving them would measure something else. |

## A visit

`handshakes.toml` at 1,250 visits a second, one worker, the `quick` profile, on a busy machine: 292 and 324 µs by AF_XDP, and 306 on loopback. The aim was 200, and **nothing was gained**. On loopback, with callees:

| | Share |
|---|---|
| X25519 and the signature | 23% |
| The rest of rustls, with its hashing and tickets | 19% |
| The worker's system calls: sends 9, pauses 7, receives 3, polls 3 | 22% |
| The thread of restart hints, a third of it in `statx` | 5% |
| The twelve spare ACKs of Finished | 2.6% |
| Our packets, keys, streams and loop | The rest, with no function above 1% |

The allocator is 5% across all of these. A visit sends three datagrams, so the "twelve packets" are those spare ACKs. Making them only when needed would keep Handshake keys past confirmation, which RFC 9001 forbids.
Writing hints less often [loses the newest at a kill](restart-hints.md). These two and the allocator together are an eighth, so 200 µs needs warm caches, and those need handshakes to wait for each other.
