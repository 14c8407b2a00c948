# What a message costs outside its connection

## The problem

[0.2.0 first held](speed-of-0.2.0.md) 1.33 times 0.1.0's phones by AF_XDP and 1.13 times on sockets. This is the search for the rest outside `connection/`.

All figures are from an otherwise idle EPYC guest, with one worker under the referee on the wire and five such runs at a time. Runs of one build differ by about 1.5%.
*Switched* means that one gateway drew a change at random every 33 ms, and its core's busy samples were sorted by that draw. Those figures have one standard error.

## Plain sockets: the kernel has nothing to give

`harbor.toml` at 15,000 phones, under `perf` with the kernel's call graphs. Of 12.9 µs a message, 8.1 are the kernel's.

| part | µs | could a process without privilege avoid it? |
|---|---|---|
| A BPF hook on `udp_send_skb` that is resident on these machines | About 1.2 | It is the machine's, and was left alone. |
| Building the socket buffer, with its copy and accounting | 1.27 | No. |
| The IP layer, the queueing discipline and the device | 1.07 | No. |
| The route | 0.41 | Only by a connected socket, which [loses more](socket-edge.md#not-built). |
| Reading and checking the arguments | 0.61 | io_uring does less of it, and was slower. |
| Interrupts by which the wire's far end hands buffers back, and ours to it | 1.21 | A real NIC has none, so we did not design around them. |
| NAPI | 1.12 | Only by fewer packets. |
| `recvmmsg`, apart from those interrupts | 0.57 | The same. |

No sample was in IP IDs' hashing or in control messages: with a bound address and DF set there are none. **Only fewer packets lower this share.** By these rows a received packet costs the kernel up to 4 µs.

## What was tried

| change | alone | |
|---|---|---|
| The tick thread has 0.9 ms of timer slack | 8.07, 7.91, 8.01, 7.89, 7.72 µs against 8.20, 8.01, 8.21, 7.98, 8.06: **-2%**. Timer interrupts fell from 3,200 a second to 2,660 | Kept. Programming a timer takes 7 µs in this guest. Ticks slip by up to 0.9 ms |
| The program's code and constants on huge pages | 8.04 µs against 8.07, as means of six | Nothing |
| Prefetches that are marked non-temporal, to keep rare code in L2 | Switched: +0.3% ± 0.6 | Nothing |
| "Load an AF_XDP frame three places ahead" | Switched: 0.0% ± 0.6. Its function took 138 ns a message against 140 | Reverted. The wait only moved |
| "Expand a mask's key where it is used, and not inside a Result" | Copies took 226 ns a message against 237, with 4% fewer packets | Reverted |
| Padding payloads to whole AES blocks, which spares ring its partial block | Switched: -0.2% ± 0.6 | Not worth 8 bytes a packet |
| No read of the sockets between two outboxes within a slice | Switched: +0.1% ± 0.6 | Nothing |
| Outboxes of 192 for 64 | Switched: -0.8% ± 0.6 | Within the error, and light flows would wait longer |

**Our wrong guess was that exits to the host empty the TLB.** A chase through 2,048 pages took 15 ticks a page, and 20 after two timers had been programmed.

The switches are in "Try switches for prefetches, padding and the outbox".

## Small changes, by count

Each is too small for whole runs to show.

| commit | instructions, by callgrind |
|---|---|
| "Sum a frame's bytes eight at a time at every length" | A packet received past UDP: about 1,040 to 385. A frame sent: 663 to 580. The library's sums had been 1% of `mix-requests`' CPU |
| "Seal no spare ACKs of a Finished that a 1-RTT packet came with" | Twelve seals a handshake had taken 36,000. If that 1-RTT packet is damaged and the path is then cut, a quinn phone again [waits for its own probe](bugs/README.md) |
| "Hand the outbox to the datapath in one plain pass", and "Find a frame's route in line, and its queue once for a run" | Not counted apart. `SendQueue::send` fell from 25 ns a message to 16 |

**Packets are not built in AF_XDP's frames.** The copy that this would save is 13 ns a message, by its caller in a profile, and the outbox could no longer be held, stolen or sent by the socket.

## Cold code

Means of five runs of `harbor.toml` at 20,000 phones, on a host that made the guest wait. They scatter by 3%.

| build | µs a message | user µs |
|---|---|---|
| `cargo build --release` | 7.89 | 4.38 |
| For `x86-64-v3` | 7.90 | 4.44 |
| At `opt-level` 2 | 7.79 | 4.29 |
| **Guided** | **7.02** | **3.70** |
| Guided, with cold blocks split off, hot sections kept together and ExtTSP's order of blocks | 7.13 | 3.74 |
| Guided, and then BOLT 22 | It refused the program: "parent function not found" | |

So the guide's gain is inside functions. Where they lie, and on what pages, does not matter. We did not put a profile in the repository: it would go stale with each commit and each toolchain, and reach no user of the library.

## Ciphers and handshakes

Ciphers take about 0.7 µs a message: 0.4 in ring, 0.1 for masks, 0.1 for loading keys and 0.1 in copies, half of which are ring's moves of a new key schedule. [No library batches](ciphers.md), and nothing was changed.

| tried | result | |
|---|---|---|
| A worker does not pause for handshakes' datagrams | On loopback a handshake took 0.37 ms for 0.63, and a visit 378, 369, 372 µs for 324, 321, 311 | Not kept. That pause is why a visit is slower than quiche's, and a quarter of a millisecond is not worth 17% of the CPU |
| `--gather-handshakes`, at 27,000 phones and 90% busy | 7.72, 7.32, 7.33, 7.45 µs for 7.91, 7.55, 7.56, 7.30. Handshakes took 3.8 ms for 2.4 | It stays off |

## The tail of `mix-rooms`

Its p99.9 of over 100 ms **did not come back on a quiet host**. Two workers held 34,000 phones in three runs of 30 s, with a p99 of 9.8, 7.7 and 9.1 ms and a p99.9 of 17, 12 and 15. They used 1.55 cores.
The guest waited 3 s for its host, against 57 s before. We then stopped a gateway twice for 25 ms. Its p99.9 was 35 and 28 ms, and `harbor.toml`'s 36 and 43, so rooms do not magnify a stall.
What leaves a fifth of the core idle is still [the bursts of large rooms](the-tail.md#the-schedulers-part).

## Twelve workers beside twelve processes

`moorline phones` on loopback, `harbor.toml` with 108,000 phones in all, alternating. One gateway of 12 workers took 11.42, 10.99 and 11.04 µs a message. Twelve gateways took 11.12, 10.90 and 10.79.
That is **2% more**, where 5% is allowed. The workers were 44% busy, since the phones had only 19 cores. The difference is mostly in turns, mail and fetching members.
