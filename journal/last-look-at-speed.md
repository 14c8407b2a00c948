# A last look at 0.2.0's regressions and profile

## The problem

Nothing may be 5% worse than in 0.1.0, and [three things looked so](clean-paths.md): memory, the phones' packets, and p99.9 under loss.

All runs here are of the `quick` profile, with one worker under the referee, on a machine that was compiling. They are on sockets unless marked, and two ran at a time.
So trust the counts and not the times. The referee, on two threads, called about a quarter of the memory runs invalid, and those are kept.

## Memory

**Our wrong guess was that the referee's figure could show 5%.** It is taken as the ramp ends, with what the handshakes left behind, and moves in steps of 2 MiB even
without huge pages, since `FaultAhead` fills them. That is 6% at 6,000 phones. The *fine* figures below are without huge pages or that filling, and with a purge after 50 ms.

One cause was the send ring. A stream that wrote again took at once the room that it had last needed. With thinned ACKs a ring fills for half a second, so it was mostly empty.
It now begins at half of that, for one more copy between two ACKs. Bytes a phone after 12 s, fine, one run each:

| | `harbor`, 10,000 | `mix-rooms`, 6,000 | `mix-heavy-tail`, 6,000 | `mix-ticks`, 6,000, twice |
|---|---|---|---|---|
| 0.1.0 | 4,074 | 5,697 | 5,532 | 4,950; 4,667 |
| Before | 4,614 | 5,950 | 5,372 | 5,348; 4,993 |
| "Keep a key schedule only for a direction that is busy" | 4,585 | 5,903 | 5,221 | 5,366; 5,629 |
| That, and **half the ring** | 4,238 | 5,425 | 4,914 | 5,068; 5,004 |

So the ring gives back 6 to 11%. Its cost in CPU was lost in the noise (-3 to +6%), and was not timed on a quiet machine.

The schedules were reverted. We expected 640 bytes from each phone that mostly listens. But a match's phones also send eight inputs a second, and a room's listeners had probably been too slow to earn a schedule at all.

With the ring alone, three runs of 10 s, 0.1.0 first:

| | | as the ramp ends | at the end |
|---|---|---|---|
| `harbor`, 10,000 | Default | 4,832, 4,413, 4,623; **5,061, 5,282, 4,836** | 5,461, 5,252, 5,462; 5,480, 5,276, 5,256 |
| | Fine | 3,536, 3,536, 3,526; **4,124, 4,114, 3,812** | 4,347, 4,294, 4,318; 4,516, 4,512, 4,360 |
| `mix-rooms`, 7,000 | Default | 5,107, 4,500, 4,805; **5,712, 5,393, 5,720** | 7,504, 6,897, 7,361; 7,088, 6,984, 7,096 |
| | Fine | 3,572, 3,521, 3,516; **3,933, 3,984, 3,967** | 5,842, 5,838, 5,945; 5,505, 5,507, 5,444 |
| `mix-ticks`, 7,000 | Default | 4,801, 5,404, 5,107; **5,430, 5,119, 5,421** | 5,971, 6,219, 5,856; 6,048, 6,186, 6,282 |
| | Fine | 3,862, 3,750, 3,841; **4,793, 4,099, 3,979** | 4,478, 4,626, 4,454; 5,078, 4,688, 4,588 |

By medians, memory under load is within 5%. **As the ramp ends it is still 6 to 19% more, and that is the figure which the referee reports.**
Of some 450 bytes, 128 are [the flat record's](flat-record.md). We suspected the thread's stock of spare rings for the rest. But with a quarter of that stock, fine,
`harbor` had 3,860, 4,230 and 3,854 against 4,302, 3,804 and 4,234, and `mix-rooms` 4,153 and 4,081 against 4,049 and 3,976. So the stock stays, and the rest is not explained.

## The phones' packets

The rule is 0.1.0's, but for the load at which it begins: 45% on clean paths, against 65%. So the release that is further past its mark draws fewer ACKs, and holds more memory.
On sockets that is ours. In the default runs above, phones sent 0.54 packets a message against 0.55 on `harbor`, 0.35 against 0.55 on `mix-rooms`, and 0.27 against 0.28 on `mix-ticks`.
Single runs of `mix-requests`, `mix-uplink`, `mix-large` and `mix-heavy-tail` were level or lower. The 11% more had been by AF_XDP, where our worker gains more time. It was not measured again, and the mark stays.

## Delay under loss

`harbor.toml` with 2,500 phones, 1% loss and a round trip of 40 ms, for 30 s with each of six seeds. It ran in real time, since the tail is mostly in what quinn sends, and the simulator has no quinn.

| ms | p99 | p99.9 | ticks' p99.9 |
|---|---|---|---|
| 0.1.0 | 61, 60, 60, 61, 59, 60 | 185, 154, 134, 142, 151, 151 | 67 or 68 |
| 0.2.0, whose last run was invalid | 59, 63, 65, 64, 59, 60 | 141, 162, 177, 169, 134, 135 | 67 or 68 |

Both means of p99.9 are 153, so the earlier two runs were probably chance. A clean path that turns lossy was not run again.

## Where the rest is

Shares of the core's busy samples, in percent, sorted by symbols' names. The first column is 16,592 samples at 20,000 phones, with the core 73% busy and 8.24 µs a message.
The referee called that run invalid. The others have 3,700 to 5,400 samples, with the core under half busy. The floor is [the prototype's](speed-of-0.2.0.md#where-the-rest-is), from a faster machine.

| part | `harbor`, `xdp-both` | its µs | floor, µs | `harbor` | `mix-requests` | `mix-rooms` |
|---|---|---|---|---|---|---|
| The kernel | 45.4 | 3.74 | 2.26 | 54.2 | 49.7 | 57.1 |
| The loop and groups, with all prefetching | 13.9 | 1.15 | 0.23, with the next row | 14.8 | 12.7 | 13.3 |
| Connection, streams and wire | 12.0 | 0.99 | | 10.2 | 12.6 | 9.2 |
| Ciphers | 7.6 | 0.63 | 0.08 | 5.8 | 9.1 | 4.9 |
| TLS | 5.1 | 0.42 | 0.17 | 5.1 | 3.9 | 3.4 |
| Allocation and copies | 4.8 | 0.40 | 0.03 | 4.3 | 3.9 | 4.3 |
| Datapath | 3.0 | 0.25 | 0.03 | 0.6 | 1.2 | 1.2 |
| Other threads, the handler and the rest | 8.2 | 0.68 | 0.05 | 5.0 | 6.9 | 6.6 |

To go from 1.45 times 0.1.0's phones to twice, a message must lose 28% of its time. That is half of all that lies outside the kernel, where no source line has over 4% of the program's samples.
**We found no large item, and changed nothing for speed.** These are the largest that could go:

| item | share of user time | why it stays |
|---|---|---|
| `aes` 0.9.4 spreads its round keys over 512 bits for each single block: every mask and every ID | 1.7 to 2.2% | IDs could be decoded a batch at a time, for a third of it. Masks need a change in that crate. |
| A deferred datagram's queue is allocated anew | 1.2% | It was seen only in two runs that the machine stalled. |
| A message of several packets grows its assembler step by step | 1.0%, on `mix-large` | Larger steps cost memory. |

## A second reading of the record and the line

Somebody who wrote neither read the cold part's flag, `next.rs`, the flight, the ring, the line and its debts, and found no fault.
`tests/streams/troubled_line.rs` has a dozen or more waiting streams meet resets, STOP_SENDING, new priorities, key updates, moves between partitions, a new address, and records of both versions, under loss, copies and reordering.
In 3,000 seeds, 11,027 streams were cut short and 29,186 others were under way when the trouble ended. All of those arrived whole. It has no writers on other threads, no groups and no moves between gateways.
It fails if the line is dropped when a record is loaded.

## Memory as the ramp ends, by call site

Both releases were built on the system's allocator and run under heaptrack, once each, with 2,000 phones of `mix-requests`. These are the live bytes just after the last handshake began, divided by the phones.

| | 0.1.0 | 0.2.0 | grows with |
|---|---|---|---|
| All | 4,037 | 4,449 | |
| The connection and its keys | 1,664 | 1,792 | Phones |
| The wheel's lines, one for each bucket in use | Not among the large sites | 131 | Mostly workers: 256 KiB each |
| Send buffers, with the stock of rings | About 100 | 198 | Partly workers: at most 1.75 MiB each |
| Other spare buffers | Not among the large sites | 70 | Partly workers |

So the bytes that we could not explain above seem to be mostly a worker's, and to weigh less with more phones. Some 500 of 0.1.0's bytes had no readable site, and mimalloc's own waste is not in this. Nothing was changed.
