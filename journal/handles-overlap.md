# The handles on one thread: letting the ends overlap

## The problem

On a current-thread runtime, 16 callers and 32 datagrams in flight made [0.65 and 0.75 times quinn's rate](figures-of-0.2.0.md).

| for a batch of 16 requests, at one end | Moorline | quinn |
|---|---|---|
| Packets sent | 1 | 2: a bare ACK, and then the data |
| System calls, by `strace` | About 5 | About 8 |

So we did not wake or send more often. A request takes about 15,500 instructions at each end, and each end slept until the other had answered the whole batch.
On an idle virtual machine, waking it then takes 60 µs or more.

## Options

One build with switches, on an idle 32-vCPU guest, three runs of each. The commit "Try acknowledging first, waking tasks in groups, and polling, on an idle machine" has it.

| | a request, µs | 16 callers, thousands a second | datagrams, likewise |
|---|---|---|---|
| quinn | 132, 166, 163 | 90, 86, 88 | 217, 190, 211 |
| Before | 163, 169, 172 | 63, 61, 61 | 165, 137, 139 |
| A bare ACK first, after four items or more | 157, 181, 173 | 66, 71, 57 | 171, 165, 173 |
| The same after any | 142, 154, 177 | 67, 65, 55 | 184, 145, 173 |
| The worker yields by waking itself | 149, 181, 186 | 72, 59, 58 | 163, 139, 140 |
| That, and a reader yields after 12 items | 146, 188, 187 | 73, 52, 56 | 236, 233, 232 |
| Both, and tasks are woken 8 at a time | 142, 167, 156 | 78, 69, 58 | 265, 229, 259 |
| Both, and 4 at a time | 153, 178, 188 | 88, 80, 88 | 247, 222, 214 |
| The worker polls for 200 µs, yielding its core | 29, 39, 37 | 159, 172, 169 | 559, 534, 486 |

**The guess that [quinn's early ACK](handles-tail.md#beside-quinn) explains its lead was mostly wrong.**

**Polling wins by far, and was not kept.** It spends a battery or a neighbour's core, and helps only peers that are microseconds away. A version that polls only while its waits measure
shorter than asleep is a guess from timing. It was never timed, and is in the commit "Keep a one-thread runtime polling while that proves to shorten a worker's waits".

## The choice

A batch is split **once**, so a large one pays one more round and no more. Two flights then cross, and they merge again in the socket of an end that is busy.

- If a receive wakes eight tasks or more, four run first. The rest are woken when that round has sent.
- `recv_datagram` yields once, when ten answers wait to be sent and ten datagrams to be read. A loop that only reads is not interrupted.

Both apply only to a worker that is a task on a runtime of one thread. On several, [splitting lost](beside-quinn.md#datagrams-in-flight-missed).

Three alternating runs of `bench-handles` with thin LTO, on a guest whose host was slower than above:

| | before | [with less to do for a stream](handles-memory.md) | **and split** | quinn |
|---|---|---|---|---|
| 16 callers, thousands a second | 55, 49, 53 | 46, 54, 54 | **79, 85, 73** | 75, 68, 67 |
| Both ends' CPU for each, µs | 18, 17, 16 | 17, 17, 18 | **20, 21, 20** | 17, 17, 15 |
| Datagrams, thousands a second | 133, 132, 134 | 135, 132, 123 | **175, 192, 164** | 162, 157, 174 |
| A request, µs | 196, 210, 212 | 236, 203, 195 | 205, 202, 197 | 192, 189, 222 |
| `open_bi`, µs | 1.39, 1.47, 1.50 | 1.38, 1.23, 1.27 | 1.25, 1.31, 1.39 | 0.34, 0.37, 0.34 |
| CPU for 1 GB, s | 2.45, 2.38, 2.49 | 2.63, 2.58, 2.14 | 2.53, 2.44, 2.27 | 5.31, 5.60, 4.89 |

On several threads, 16 callers made 31 to 35 thousand against 32 to 34 before and quinn's 25 to 26. Datagrams were 131 to 152, against 122 to 160 and 119 to 138.

## What it costs, and what is missed

- **A request among 16 takes a fifth more CPU,** since there are more packets. A distant peer gets those too, and gains little by them. The datagrams' CPU was not measured.
- **`open_bi` takes nearly four times as long as quinn's.** It makes three allocations, takes the queue's lock and wakes the worker.
- The second column also lends only one half of a stream to attach a writer, or to defer or return credit. Those changes were not timed apart, and gain no rate that shows.
