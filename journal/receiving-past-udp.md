# Receiving past the UDP stack, and cheaper frames

## The problem

With `--datapath xdp`, receiving still took 1.6 µs of a message's 7.1: the IP and UDP layers, the socket's queue, and `recvmmsg`. A
prototype (`speed/datapath.patch` in 67a860a7) saved 3 to 8% with a BPF program that copied packets into shared memory. It had only IPv4, four
workers and one address, woke every 2 ms to cover a race, and knew nothing of take-overs.

## Decisions

**The hook is TCX, although the option is called `xdp-both`.**

| way | |
|---|---|
| An AF_XDP socket for each queue and worker | [It gained 1 to 7%](af-xdp.md). A packet can only go to a socket of the queue that it came by, so 12 workers need 144 sockets and shared fill rings. |
| An XDP program that copies | The prototype measured it level with a tc program, in two pairs. A device takes one XDP program, and many drivers reset their queues to attach it. So a deploy would have a gap, or pass the link on. veth copies each packet for it. |
| **A TCX program that copies** | Chosen. A successor attaches beside its predecessor, and so proves its rights before it takes over. The code is the same on every device, so the tests on veth say something about a NIC. It needs Linux 6.6. |

On a real NIC, XDP would also save the socket buffer. We had none to measure that on.

**The ring is the kernel's BPF ring buffer, one for each worker.** The prototype's own rings needed a single producer, which holds only with
one device and no RPS, and they relied on x86's ordering. The kernel's costs a lock, and is read-only, so each packet is copied once more.

**One word for each worker, the gate, settles sleep, overflow and take-overs.** The program reserves a record, fences and then reads the gate. The worker writes the gate,
fences and then reads the ring. While it is closed the socket receives, and it opens only when both are empty, so a backlog keeps its order and the socket still counts the drops.
Packets that arrive in the microseconds of an opening can swap places.

**The program is assembled at run time**, like the steering's. A C file would need clang or a committed binary, and `aya` brings ten
dependencies, and its newest release a newer Rust than ours. The host's addresses are compiled in, so a wildcard bind never takes what the host only forwards.

**The worker makes the kernel's checks**: both checksums, the lengths, and sources that cannot be a peer's.

A mistake: the first program named each worker's ring. A test with 256 workers showed that a program may name only 64 maps.

## What each change gains

One worker on the wire, release builds, three runs on a quiet machine, µs a message. The first run of the last row was profiled, and its second for rooms.

| | `harbor.toml`, 22,000 | p99, ms | `mix-rooms.toml`, 8,000 |
|---|---|---|---|
| `xdp` | 9.97, 8.90, 9.56 | 38, 5, 75 | 8.36, 7.76, 7.88 |
| `xdp-both` | 9.19, 8.38, 9.12 | 5, 3, 8 | 7.93, 7.41, 7.69 |
| And headers as words, with frames spread over the cache's sets | 9.13, 8.64, 8.54 | 4, 3, 5 | 7.03, 7.82, 7.19 |

So receiving gains 2 to 8%. The leaner frames are within the scatter. They were kept for the profile, in which a quarter of the
frame writer's samples were one stall, on reading back a header that it had written in bytes. The prototype's packing of several frames
into a chunk needs a count for each chunk, and an offset spreads them without one.

Two more changes were timed by turns within one run ("Have the limit on frames take turns within one run"). Nanoseconds to send a datagram, in the last period:

| longest burst that goes as frames | 3 | 3 again | 6 | 10 | 16 | 64 |
|---|---|---|---|---|---|---|
| `mix-large.toml` | 1,529 | 1,393 | 1,306 | 1,173 | 1,166 | 1,214 |
| `mix-heavy-tail.toml` | 1,126 | 1,143 | 1,140 | 1,122 | 1,088 | 1,124 |
| `bulk.toml` | 329 | 288 | 281 | 295 | 300 | 1,298 |

The limit is now 10. And handshakes' flights had been leaving by their own UDP socket, whose whole path in the kernel was cold: **17 to 20 µs a datagram, against 4.5 as a frame.**

A later series, on a build with more of the other speed work. The last row had one run of each workload profiled: the first, second and third.

| | `harbor.toml`, 22,000 | `mix-requests.toml`, 8,000 | `mix-large.toml`, 6,000 |
|---|---|---|---|
| `xdp` | 8.98, 8.69, 8.91 | 19.1, 20.4, 19.9 | 38.4, 39.1, 37.9 |
| `xdp-both` | 8.30, 8.10, 8.31 | 16.6, 16.2, 16.3 | 36.3, 35.8, 32.3 |
| The same without those two changes | 8.43, 8.07, 8.38 | 17.2, 17.4, 16.3 | 37.6, 36.6, 34.6 |
| `xdp-both`, guided by 0.1.0's training | 7.70, 7.31, 7.41 | 15.2, 16.4, 14.8 | 31.6, 34.7, 32.3 |
| Also trained on a veth pair, and on `arena.toml` | 8.10, 7.40, 7.49 | 15.7, 17.2, 14.6 | 31.3, 33.1, 32.9 |

Receiving past the UDP stack gains most where most packets come in: 18% on requests. Guiding gains a tenth. **The wider training gained nothing
that these runs can show**, although we had expected untrained frame code to be compiled as cold. It stays, so that the code which a gateway runs all day is never taken for cold.

In the profile, 12% of the busy time is now in `handle_softirqs` and the return from interrupts. The prototype traced such time to the phones' cores handing
back our sent buffers, which no NIC does. The setting that governs it is the whole host's, and was left alone.

## What zero-copy would need

None of this is built, since veth has no zero-copy mode and it could not have been run.

- A zero-copy socket takes over its queue's receiving too. So it needs an XDP program in the driver that passes other traffic on, and a fill ring that never runs dry, or the host's own traffic is dropped.
- The NIC picks the queue by a hash of addresses, and we pick the worker by the ID. Either the NIC steers on the ID's bytes, which our keyed hash forbids, or workers hand frames to each other and back.
- A take-over must pass the link and the bound sockets, since binding anew resets the queue.
- Frames come back only after the NIC's completions, so 512 may be too few, and the 20 ms limit on a stall needs measuring.
- Packets should be sealed in the frames, with checksums left to the NIC through AF_XDP's metadata.

It would remove the socket buffers, which are most of what is left in the kernel. The prototype also tried to send without them by
`BPF_PROG_RUN` with live frames. Its machine refused that call, and we did not try it again.
