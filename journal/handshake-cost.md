# What a handshake costs the server

The aim is 130 µs of CPU for a whole visit, packets included, and TLS is its largest part.
`cargo bench -p moorline-core --bench handshake` times the server's calls in memory, with hot caches,
on one core of an AMD EPYC (family 26). Medians in µs, P-256 certificate, one ticket issued:

| | X25519 | resumed | X25519MLKEM768 | of which Initial keys |
|---|---|---|---|---|
| rustls's stock provider (d7952ff) | 79.3 | 66.6 | 97.7 | 2.5 |
| HKDF by the `hmac` and `sha2` crates, no packet keys inside rustls (cbc6a73) | 71.8 | 58.6 | 89.5 | 1.6 |
| No record keys or IVs inside rustls either (d7721bc) | 69.3 | 55.5 | 87.4 | 1.6 |

By the profile, about 48 of the remaining 69 µs are public-key arithmetic: 22 for the X25519 agreement,
8 for its key pair, and 17 for the signature. Random numbers are about 2. An Ed25519 certificate saves
8 µs, but not every phone's stack accepts one.

Not done: reusing an X25519 key pair would save 8 µs at the price of forward secrecy, and a
generator of our own would save 2 µs at the price of aws-lc's safety across `fork`.

## The whole visit

`handshakes.toml` cost 246 µs a visit against quiche's 387, and the target is half. A visit was already only four
datagrams in and two out: HANDSHAKE_DONE, the ticket, the token, the new IDs and the echo share one. It took 7.6 system
calls and 1.1 wake-ups.

The profile was mostly user time, and everything in it ran slower than in the benchmark above. The same build cost
216 µs at 1,230 visits a second on each worker, and 153 at 3,430. So about a third of the cost was cold caches: after
each rest a worker has to fetch rustls, two curves' tables and the kernel's UDP path again, for one handshake.

Figures are µs a visit, by the referee on 4 workers of an idle 32-vCPU EPYC guest, 4 s a run. Those marked * are paired
runs of one worker on a machine that was compiling, as a ratio, and scatter by 15%.

| attempt | result | kept |
|---|---|---|
| Before (8411894) | 241, 288, 225, against quiche's 375, 428, 370 | |
| No hashing for rustls's own keys, one SHA-2, and hints gathered (6a78380, 7bbcd48) | 227, 276, 234: about 2%, within the scatter | yes |
| A cycle of 1.2 ms while the work is mostly handshakes | 229, 233, 198 | |
| A cycle of 2 ms (d7e198d) | 187, 203, 187, and later 190, 199, 208 against 395, 402, 403: on the line | |
| A cycle of 3 ms (7a21a6b) | 244, 198, 188 against 484, 397, 407: 0.504, 0.499, 0.462. Against 2 ms, 0.98* over 14 pairs | yes |
| Holding only Initials back, for 4 or 10 ms | 0.91 both*. The worker still wakes for everything else | no |
| jemalloc, with the 2 ms cycle | 176, 205, 216, and 0.95* | no |
| glibc's allocator | 1.00* | no |

The cycle has since been removed, and [Our own time](our-own-time.md#a-handshake) has the figures without it.

**Half is reached only just**: the median ratio is 0.50, and single runs fall on either side. The rows come from three
machines, so compare each with the quiche figures beside it. A longer cycle has little more to give.

**The price is delay.** While handshakes are most of a worker's work, every message waits for the cycle too. The
visit's echo took 0.6 ms at p50 before, 1.6 ms with a cycle of 2 ms, and 2.4 ms now. quiche's takes 0.5. The long cycle
needs first flights to be a third of the work, which in `harbor.toml` they are nowhere near, and nearly one handshake
for each rest, which a client that dials again and again does not bring.

**A wrong guess that stood for a while.** The third row of the first table was meant to skip all of rustls's unused keys,
by giving them a length of zero. rustls derives 32 bytes and cuts them afterwards, so only the IVs were skipped. They
are now known by their labels.

**Other libraries are no faster.** Median µs, hot, on the same machine:

| | key pair | agreement | P-256 signature |
|---|---|---|---|
| aws-lc-rs 1.20 | 7.9 | 24.3 | 15.3 |
| graviola | 7.6 | 24.4 | 14.7 |
| ring 0.17 | | | 16.8 |
| curve25519-dalek 5.1, ladder | 16.1 | 49.0 | |
| the same by Edwards form, with AVX2 or AVX-512 IFMA | | 38.8 or 26.1 | |

**What is left**, by the profile with the 2 ms cycle:

| share | |
|---|---|
| 34% | X25519 and the signature |
| 17% | The kernel: sends 8, receives 4, wake-ups 3, hints 1 |
| 11% | The allocator, mostly a cache miss on its free list, spread over every caller with none above 0.6% |
| 9% | Hashing and copies |
| 29% | rustls's messages, the ticket, and our packets, IDs and streams, with no function above 1% |

The further aim of 130 µs is missed. A saturated worker, which is never cold and never sleeps, still needs about 150. Less
would take eight X25519 agreements at a time in AVX-512, which none of these libraries offers, and we will not write
our own curve. Key pairs made ahead in batches would save about 2%, and keep future sessions' secrets in memory.

## Two surprises

- **P-384 cost a round trip.** The benchmark's first run did not finish in two flights. A rustls server
  ranks P-384 above X25519, so it sent a HelloRetryRequest to a client without the hybrid that listed
  P-384 but had sent an X25519 share. Neither side offers that group now. P-384 certificates still work.
- **The first random number is slow.** aws-lc gathers jitter entropy on first use, about 30 ms in the
  profile. Building the TLS settings now draws one byte, so no worker pays for it.

## Looked at again for 0.2.0

In a loaded gateway a handshake's own code took 135 µs, against 73 in a hot loop. **That gap remains.** What was won is in the kernel:
with AF_XDP the first flight now [leaves as a frame](receiving-past-udp.md), for about 14 µs less.

**A wrong guess: that the curves' cold tables were the gap.** Medians of three runs in µs, hot and then after 8 MB of other memory, which empties L2 but not L3
(`curves.rs` in "Measure four libraries' packet protection"):

| | key pair | agreement | P-256 signature |
|---|---|---|---|
| aws-lc-rs 1.20 | 8.6, 9.7 | 24.8, 24.9 | 17.8, 20.1 |
| The same, for each of 8 in a row | 8.6, 8.6 | | |
| graviola 0.4.6 | 7.5, 7.9 | 26.5, 27.9 | 16.3, 16.9 |
| ring 0.17.14 | 24.8, 25.3 | | 17.2, 19.0 |

So making key pairs ahead would save 1 µs, and another library 2.

The rest is spread thin. By callgrind a visit has 147 allocations, 23 reallocations and 223 calls of SHA-256's compression. In the profile the allocator is a tenth of
the user time, hashing about as much, copies 5%, and no other function outside the curves reaches 2%. rustls's unused keys are about a quarter of the hashing, or 2 µs. Skipping
them by their labels [was removed as unsafe](reviewed-faults.md). The prototype ran handshakes together every 16 ms, for 1 to 6% of all CPU, but made their median three times as long.
