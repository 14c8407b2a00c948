# Packet keys: raw, expanded, or both

The choice of library below was later reversed: inside the loaded gateway ring won, and it now protects
packets. See `cost-of-a-message.md`.

## The problem

A phone may cost 4 KB in all, and a message about 3 µs of user time. The keys that rustls hands out
take 2.5 KB a connection, and the next generation 1.4 KB more. About 12% of phones carry most packets,
about 100 a second each, of 50 to 250 bytes. The rest send so rarely that their memory is always cold.
Bulk transfers want the fastest AES-GCM at 1,472 bytes.

All figures are medians on one pinned core of a shared AMD EPYC (family 26) virtual machine, with
AES-128-GCM. Hot figures repeat within 3%, cold ones within about 20%.

## Which library

`benches/key_candidates.rs` in d7952ff. Nanoseconds to seal, from a stored schedule / from the raw key.

| | 64 B | 150 B | 1,472 B | 150 B, 6,000 connections | 50,000 | 500,000 |
|---|---|---|---|---|---|---|
| AEAD, aws-lc-rs | 113 / 253 | 117 / 259 | 268 / 409 | 148 / 259 | 467 / 273 | 666 / 364 |
| AEAD, ring | 117 / 266 | 120 / 271 | 273 / 424 | 127 / 270 | 314 / 294 | 415 / 396 |
| AEAD, `aes-gcm` | 111 / 160 | 168 / 224 | 573 / 623 | 179 / 219 | 300 / 226 | 463 / 297 |
| Header mask, aws-lc-rs | | 9 / 98 | | 16 / 101 | 79 / 110 | 139 / 158 |
| Header mask, ring | | 11 / 67 | | 22 / 68 | 46 / 71 | 80 / 99 |
| Header mask, `aes` | | 4 / 16 | | 6 / 17 | 14 / 21 | 45 / 42 |

- **The header mask** uses the `aes` crate, always from the raw key. Expansion costs 12 ns, so a
  schedule is not worth its 176 bytes.
- **`aes-gcm`** would save 35 to 95 ns on a quiet phone's small packet, but is half as fast in bulk.
  A second AEAD for about 1% of the cost of the rarer packets was not taken.
- **Ring** looked better when cold, and its schedules are inline, where safe code can prefetch them.
  It was built into the real keys (cbc6a73), and did not win:

| Open and seal, 150 B, touched first (two runs) | aws-lc-rs | ring |
|---|---|---|
| 1 connection, stored | 329, 338 | 359, 361 |
| 6,000, stored | 353, 385 | 423, 401 |
| 50,000, raw | 655, 621 | 733, 725 |
| 500,000, raw | 689, 700 | 768, 804 |

Prefetching by cloning a ring key cost 40 ns, about all that it saved. Without it the two tie on stored
schedules. Ring opens a 1,472-byte packet 40 ns sooner, which does not earn a second C library.

## Stored, raw or both

`cargo bench -p moorline-core --bench packet_keys`. Nanoseconds to open one packet and seal one, header
protection included, with the figure after `touch` in brackets.

| Connections, bytes | stored | raw | first version (d7952ff): stored, raw |
|---|---|---|---|
| 1, 150 | **323** | 571 | 320, 800 |
| 1, 1,472 | **645** | 904 | 641, 1,112 |
| 6,000, 150 | **371 (349)** | 606 (584) | 465, 823 |
| 50,000, 150 | 821 (628) | **757 (631)** | 1,108, 974 |
| 500,000, 150 | 1,261 (806) | **946 (687)** | 1,420, 1,179 |
| Bytes a connection | 1,860 (resident) | 464 (112 inline) | |

Stored schedules win while they stay in the processor's caches, and not after. So keys are always held
raw, and a connection that passes 32 packets in a second (in 3 s since 6fc7e42: see `cost-of-a-message.md`) also gets schedules. The auditor's `rest` frees
them after a period without such a second. With 12% busy that averages about 630 bytes a phone. Counting
"any use since the last sweep" as busy would have let keep-alives hold the schedules for ever.

Initial and Handshake keys protect a packet or two, so they stay raw.

## Getting the secrets out of rustls

rustls gives keys only as opaque boxes. A custom `quic::Algorithm` sees the raw keys, but cannot hand
them back and never sees the secrets that updates need. The key log does see them, so `tls/secrets.rs`
collects them there, through a thread-local that is lent for one call. A test checks three generations
of every suite against rustls's own keys.

## The next generation is derived ahead

RFC 9001 6.3 wants the next keys ready, so that a forger cannot learn the phase bit from the time that a
rejection takes. A short visit never needs them, so at first they were derived on the first packet that needed them
*or failed to open*. They are now derived with the current ones ([conformance](conformance.md)). Every failure does
the same work whatever its phase bit: one key expansion and one AEAD. The work is equal by construction; the timing
was not measured.

## Two choices in key updates

- The pause of 3 PTO between updates is skipped before the first one, when the peer holds no old keys,
  and at the cipher's limit, where the alternative is to close.
- An ACK counts toward the next update only once the peer has itself sent under the new keys.
