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
| Prefetching AF_XDP's next frames | Switched: 0.0% ± 0.6 | Nothing |
| Padding payloads to whole AES blocks, which spares ring its partial block | Switched: -0.2% ± 0.6 | Not worth 8 bytes a packet |
| No read of the sockets between two outboxes within a slice | Switched: +0.1% ± 0.6 | Nothing |
| Outboxes of 192 for 64 | Switched: -0.8% ± 0.6 | Within the error, and light flows would wait longer |

**Our wrong guess was that exits to the host empty the TLB.** A chase through 2,048 pages took 15 ticks a page, and 20 after two timers had been programmed.

The switches are in "Try switches for prefetches, padding and the outbox".
