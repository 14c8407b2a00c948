# Which library protects packets

**ring stays, with today's layout of keys.** No library comes near the 56 ns of the prototype's hand-written AES-GCM (67a860a7), and the
best mixture would have saved about 1% of a message, on some mixes only.

## The libraries alone

Nanoseconds to seal with AES-128-GCM and mask the header, as the median batch of 32, on a Zen 5 guest that was compiling. A second run of
ring was up to a third quicker, so read only large differences. *Cold* picks among 30,000 keys, and the figure in brackets prefetches the batch's
keys first. The program is in "Measure four libraries' packet protection".

| library; bytes a schedule | packet | kept, warm | kept, cold | raw, warm | raw, cold |
|---|---|---|---|---|---|
| ring 0.17.14; 544 | 40 | 145 | 477 (244) | 326 | 449 (352) |
| | 130 | 172 | 464 (255) | 344 | 489 (310) |
| | 1,200 | 342 | 713 (450) | 505 | 620 (514) |
| aws-lc-rs 1.20; 24, and a heap block that cannot be prefetched | 40 | 179 | 705 (573) | 364 | 484 (374) |
| | 130 | 185 | 699 (574) | 367 | 484 (427) |
| | 1,200 | 335 | 828 (708) | 470 | 622 (522) |
| graviola 0.4.6; 832 | 40 | 166 | 487 (253) | 504 | 629 (492) |
| | 130 | 234 | 502 (324) | 465 | 592 (467) |
| | 1,200 | 294 | 543 (434) | 569 | 683 (564) |
| `aes-gcm` 0.11.1; 320 | 40 | 139 | 336 (214) | 205 | 336 (231) |
| | 130 | 167 | 373 (269) | 230 | 308 (234) |
| | 1,200 | 436 | 628 (555) | 496 | 614 (508) |

Every row masks by the `aes` crate from the raw key, which [beat ring's and aws-lc's masks](packet-keys.md). Graviola offers none.

## Batches

No library seals several packets in one call. All that a batch can give is the processor's overlap of neighbouring calls.

| | one at a time | back to back |
|---|---|---|
| A mask, from the raw key | 46 ns | 21 |
| ring's seal and mask, kept, 130 bytes | 172 | 161 |
| An ID's block | 18 | 3.1, or 2.2 by one `decrypt_blocks` |

"One at a time" has a fence after each, so these gains are upper bounds. They do not pay for parting the building of a packet from its sealing.
A kept schedule for the mask saves 23 ns, for three more cache lines a packet and 256 more bytes a busy connection, and was not built.

## In the gateway

The table suggested a simpler design: **`aes-gcm` from raw keys looked as quick as ring from a cold schedule**, so the keys could sit inline,
and only downloads would need schedules. That was wrong. The loop prefetches far enough ahead that a schedule is nearly warm when it is used.

One worker on the wire, release builds, three runs, µs a message:

| | `harbor.toml`, 22,000 | `mix-rooms.toml`, 8,000 | instructions an echo |
|---|---|---|---|
| ring | 9.85, 8.75, 8.75 | 8.16, 7.59, 7.73 | 14,746 |
| "Protect quiet connections' short packets by aes-gcm" | 9.78, 9.10, 8.73 | 8.11, 7.52, 7.08 | 14,677 |
| "Hold the current keys inline, and schedules only for long packets" | 9.97, 8.90, 9.56 | 8.36, 7.76, 7.88 | 15,873 |

Whole runs cannot show 1%. So "Have the ciphers take turns within one run" picks a way at random for each step of `benches/packets.rs`.
Nanoseconds for a packet in, and one out:

| echoes | ring | ring again | `aes-gcm` from raw keys |
|---|---|---|---|
| Busy, 60 bytes | 943, 701 | 946, 700 | 1,086, 837 |
| Quiet, 60 bytes | 623, 666 | 634, 722 | 582, 606 |
| Quiet, 250 bytes | 598, 647 | 597, 646 | 579, 637 |
| Quiet, 500 bytes | 937, 951 | 932, 947 | 961, 1,037 |

So a second AEAD wins about 50 ns, on quiet connections' packets under some 300 bytes. It would take a threshold that was tuned on one processor, and
care that forgeries cost the same on both ciphers. We did not take it.

`aes-gcm` encrypts a short packet's blocks one by one, since its vector code begins at 64 blocks. Borrowing the key, expanding the mask's key
first, running inside the `aes` crate's AVX-512 closure and `-Ctarget-cpu=native` all stayed within 231 to 261 ns for 130 bytes. Measure again
when a release vectorises its tails.
