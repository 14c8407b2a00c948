# What a message costs, and what cut it

## The problem

The first gateway spent 17 to 18 µs on each delivered message of `harbor.toml`: 7.5 in the kernel and 10 in our own
code. quiche spent 30 to 34 on the same machines. Three times its phones needs about 9.5, with the kernel's share
fixed by the packet count.

The profile was flat, with no function over 3%. The top entries were whichever function first touched a
connection, a stream, a timer entry or a key schedule. About 2,200 busy connections a worker, each over a dozen
allocations, fit neither the L2 cache nor the TLB.

These machines give no cycle counters, and their speed differs by 20% from one to the next. Figures marked * come
from a machine that was also compiling, and show only a direction. The others are single runs of the referee on an
idle one. Current figures are in `docs/performance.md`.

## What was tried, in order

| change | commit | result |
|---|---|---|
| Prefetch each connection two places ahead, and what it points to one place ahead | df3873e | User time 1.96 to 1.68 cores at 40,000 phones* |
| Gather busy rooms on one partition, and expand keys for each packet | 98a72ff | 1.25 cores*, but with link-time optimisation too, so the three are not separated. Idle: 12.2 to 13.0 µs at 50,000, and 70,000 not held (p99 375 ms) |
| Ring's inline key schedules, kept buffers, earlier ACK thinning, and lingering posts | 2cbd230 | 11.4 µs at 50,000. 72,000 held (10.2 µs, p99 8.5 ms), 82,000 not |
| Balance on smoothed loads, down to a gap of 3.5 points | a1c34f6 | Not measured apart. Before it, the cores were 8% idle in the run that failed at 82,000 |
| Gather handshakes for 4 ms, to run their code warm | a1c34f6, removed in 05aaef0 | 294 to 310 µs a visit against 292 to 324, for 2.7 ms more delay |

Several changes went in together to save measuring time, so their shares come from profiles and packet counts.

**Rooms: gathered or spread.** Spread (dd63829), three messages in four cross cores, and each brings its payload,
reference count, slot and inbox with it. Gathered, a phone that sends 8 messages within 2 s moves to its room's first
member. Rooms of over 16 stay spread, since one core cannot carry a room of thousands. The load balancer then fought
the gathering, moving phones that went straight back, so it now leaves placed connections alone unless the gap is wide.

**Key schedules, three times.** The microbenchmark in `packet-keys.md` said that aws-lc's stored schedules win at
6,000 connections. Inside the gateway they were its costliest lines: the schedule is behind a pointer that we cannot
follow, and the kernel evicts it between packets, which no microbenchmark did. Raw keys (98a72ff) removed the misses
but allocate for each packet, and the AEAD was still 9% of all CPU. Ring keeps its schedule inline, so it can be
prefetched with the rest, and its functions fell to about 2%. We had rejected ring earlier on the microbenchmark.

**The pause against delay.** With a pause of 500 µs less a quarter of the work, p50 at 50,000 phones was 1.04 to
1.13 ms. A message waits half a cycle on average, so the cycle is now capped at 800 µs and the pause is what is left.
Under light load a worker sleeps instead, and a lone phone is never made to wait.

**Lingering.** Above 88% load a posted message waits up to 5 ms in its connection's queue, so that others share its
packet. It costs nothing, since only the wake-up is put off. Packets for each delivered message fell from 1.11 to 1.06
at 72,000 phones, and to 1.00 at 82,000. It was later replaced: see `where-the-backlog-waits.md`.

## A wrong guess about the peer

We sized the target from quiche's cost at 20,000 to 23,000 phones, and from a busy machine on which it failed at
27,000. But quiche batches better as it fills: side by side on a quiet machine it fell to 24 µs and held 34,000. Three
times that needs about 8 µs a message, of which the kernel takes 6, so we had tuned toward a line that was too near.
The result is 2.0 times. The peer's capacity should have been searched for first.

## A second round, from 2.0 times

Runs of the referee on idle machines, 10 s each. A machine's speed drifts by 10% within minutes, so only runs that
alternated are compared. The changes to scheduling, which gave the most, are in `where-the-backlog-waits.md`.

**A longer ACK delay of our own (ec09f86).** About 8% of our packets were lone ACKs of room messages, which found no
message to ride on within 25 ms. At 82,000 phones:

| ACK delay | packets sent for each message | cores | p99, ms |
|---|---|---|---|
| 25 ms | 1.09, 1.10, 1.07 | 3.73, 3.65, 3.79 | 8.6, 6.7, 14.5 |
| 50 ms | 1.04, 1.06, 1.01 | 3.71, 3.56, 3.86 | 12.7, 6.3, 15.0 |

The packets are surely 4% fewer. The saving in CPU is within the scatter here, where the allocator (below) was the
larger noise. With 70 ms, one run at 100,000 phones had a median delay of 1.8 ms against 21. The price is that a phone's
probe timeout is 25 ms longer, so the library keeps 25 ms, and only the gateway takes 50.
On `cellular` that price did not show: p99 of all messages was 73 ms with 50, and 74 with 25 (medians of three).

**The allocator.** We looked for the seconds in which p99 jumped, by sampling the workers' cores and listing every gap
between two network calls. Nearly every gap of over 8 ms was a page fault on a huge page, which took 5 to 12 ms: the
host must back each of its 512 small pages. They came two or three times a second while the heap grew.

| allocator | phones | p99, ms | µs a message |
|---|---|---|---|
| mimalloc 2, which purges after 10 ms | 82,000 | 12.7, 6.3, 15.0 | 10.0, 9.6, 10.4 |
| mimalloc 3, which purges after 1 s: **kept** (be23444) | 82,000 | 3.9, 3.3, 8.1 | 9.5, 9.2, 10.3 |
| mimalloc 3 | 90,000 | 23, 17, 22 | 9.6, 9.3, 9.4 |
| mimalloc 3, never purging | 90,000 | 21, 16, 15 | 9.6, 9.3, 9.3 |
| mimalloc 2, jemalloc, and mimalloc 2 told to use no huge pages | 88,000 | 704; 89; 1,240: one run each, all overloaded | 10.0; 10.0; 9.8 |

Never purging may help a little, but a gateway would keep its peak memory for good. One run of it held 90,000 phones at
8.6 µs, and for a while we believed in that; it was the machine. That version 2's purging is its fault is our
inference from the defaults, and was not traced.

**Prefetching.** The prefetch instructions themselves were 7% of all CPU. We guessed that a turn's 45 cache lines
overran the processor's 24 miss buffers, and issued half of them in mid-turn (fee0e3a). To see so small a difference, one
worker changed its method every 13 ms and timed its own share. Microseconds of user time a message, in two runs:

| method | |
|---|---|
| No prefetching | 7.2, 6.9 |
| All at the turn's start, into the first-level cache | 4.23, 4.30 |
| Half in mid-turn | 4.35, 4.22 |
| All into the second level only | 4.23, 5.21 |
| Half in mid-turn, without the send buffer's prefetch | 4.63, 4.36 |
| The connection into the second level, and two turns later into the first: **kept** (769d520) | 4.08, 4.01 |

The guess was wrong. A test of bare loads on the same machine shows why so little can be won: the first line of a cold
page costs 100 to 200 ns even when prefetched, and each further line 15 to 35 ns.

## Where the second round ended

Three times the best peer is about 95,000 phones, or 430,000 messages a second. With the headroom that the delay budget
needs, that is about 8.5 µs each, and we spent 9.3. One worker at 20,000 phones and 92% load, at ba4e4af:

| part | share |
|---|---|
| The kernel: 1.05 sends and 0.54 receives a message | 55% |
| Waiting in prefetches | 8% |
| Ciphers | 5% |
| Copies and other library calls | 4.5% |
| Allocation | 4% |
| Public-key arithmetic and hashing for new handshakes | 2% |
| The rest of the transport and the gateway, with no file over 1.1% | 21% |

The kernel's 5.3 µs did not yield to any of 15 ways to send or receive (`socket-edge.md`). We held 80,000 phones, 2.6 times
the best peer, and thought that the rest lay in splitting a connection into hot and cold. That guess was wrong: nearly all of
a connection is read on every turn, and what a turn waits for is pages more than lines.

## A third round, from 2.6 times

Sharing the backlog among the workers gave the most (`where-the-backlog-waits.md`), and then fewer ACKs (`acks-and-repeats.md`).
The rest was many changes of about 1% each.

**Measuring 1%.** A core here runs at one of two speeds, 45% apart, and changes every few hundred milliseconds, presumably with its
other hardware thread. Whole runs cannot show a small gain, nor can runs side by side on different cores. Two things can. Two
gateways on the same core share its speed, which resolves about 1.5%. One build that changes its method every 16 ms resolves 0.5%.

**Pages, then lines (a25643b).** A prefetch of a cold page holds the processor up until the page is found, and we asked for each
connection's seven pages at three different times. Now one line of every page of a whole batch is asked for first. Microseconds for a
received packet and for a sent one, at 88,000 phones, as the mean of two runs:

| method | received | sent |
|---|---|---|
| Each connection a few places ahead, as before | 2.71 | 1.92 |
| The pages of the whole batch first: **kept** | 2.59 | 1.80 |
| The same in groups of 16 | 2.60 | 1.81 |
| The same in a pipeline of groups of 8 | 2.64 | 1.82 |

After that, a second prefetch of the connection into the first-level cache gained nothing, and neither did prefetching posted bytes.
Both were removed (896def7). Loading the connection straight into the first level cost 12% more for a sent packet.

**The others.** Shares are of all CPU, from profiles before and after.

| change | result |
|---|---|
| Timer buckets are arrays, and a timer that is brought forward leaves its old place behind. A linked list touched three other timers for each change. | 1.3% to 0.6% |
| The ticker looks at all its due connections before it posts, and an empty post joins no queue | 2.5% to 1.6% |
| Short messages are cut from one block, and quiet connections reuse buffers that were just freed | Allocation 3.9% to 2.2%, with a newer mimalloc |
| A busy worker gathers 5 handshakes. A first flight took 194 µs alone, and 102 straight after another. | About 1.5%, by those figures. A handshake's p99 rises to 22 ms on such a worker. |
| `Handler::prefetch`, which reads a busy phone's rooms with the rest of the batch | Not told apart from the noise. The miss went from 0.66% in the relay to 0.34% in the hint. |
| jemalloc | Its own share was under half of mimalloc's, but the total was 3% worse, within the noise. The misses only moved. |
| `aes-gcm`, with keys expanded for each packet and kept inside the connection | Not built. It takes 264 ns for 130 bytes, against 120 and a prefetch with ring's schedule. |

**The 6 ms stalls are all huge pages.** With them off, no worker stalled for 3 ms in 20 s, against 19 and 25 stalls of over 2 ms in two spans of 10 s with them. But user time
rose by a tenth or more, so they stay. A stall in a worker's sending or its pause, which we had blamed on the host, was presumably the ticker's
page fault on the same core. They come while the heap grows into memory that the host has never backed, and so are rare on a machine
that has run before.

## A fourth round, from 2.9 times

The third round ended at 95,600 phones against 33,000, so one more step of 3.5% seemed to be all that was missing. We built the small
savings that we knew of into one gateway (08ef85a), which switched among them every 16 ms. Profile samples were sorted by their time, and user
samples divided by the kernel's, which cancels the machine's speed. Two runs at 145,000 phones on an EPYC of family 26, as shares of all CPU:

| change | saving, % | |
|---|---|---|
| None, entered twice: the method's error | 0.3, 0.1 | |
| Key schedules from 11 packets a second, in place of 32 | 0.9, 0.8 | **Kept** (6fc7e42). It takes about 80 bytes a phone. |
| A connection's queue prefetched for writing | 0.9, 0.1 | **Kept** (8ae2e73) |
| A block of tick records for each worker, so that fewer cores share its count | 0.2, 0.1 | |
| Posted bytes prefetched, again | 0.0, 0.2 | |
| All four | 1.7, 1.0 | |

Batches were timed at 175,000 phones, as a turn's time for each packet. Against 64, batches of 128 saved 0.4 and 0.6%, and of 256, 0.6% twice,
for turns two and three times as long. Batches of 32 cost 1.2%. We kept 64. The seventh trial, in which handshakes give way to late posts, is in
`where-the-backlog-waits.md`.

A count of frames found little to remove. Of the packets sent, 94% carry messages, 3% are lone ACKs and under 1% go to vanished phones. We guessed that
the lone ACKs came from acknowledging every second packet, but room messages are periodic, 67 ms apart, so they are the timer's.

Four alternating pairs of 12 s at 95,600 phones, on an idle machine of the usual kind, all within budget:

| | p99, ms | p99.9, ms | µs a message |
|---|---|---|---|
| Before (13e61f1) | 5.8, 6.2, 6.7, 9.5 | 9.4, 13.5, 9.0, 15.6 | 8.1, 8.2, 8.2, 8.5 |
| After (26a0d18) | 7.0, 3.5, 5.4, 6.6 | 9.5, 4.9, 7.0, 8.1 | 8.4, 7.7, 8.1, 8.6 |

The tail is probably shorter. The saving in CPU is lost in the scatter.

**The wrong guess was the 3.5%.** A second search of the old code gave 3.0 times, and one of the new code gave 2.7. Our cost at one load
ranged from 8.2 to 9.1 µs within that search, and the host sometimes took its cores away. A ratio from one search is good to about
5%, so holding three times on every machine needs a tenth less CPU, and not 3.5%. On family 26, single runs held 175,000 phones, and quiche
held 50,000 and failed 58,000. A search there gave no figure, because the machine slowed until every stack was overloaded.

### The earlier searches

Each run's p99 in ms, bold if over budget. † marks stalled streams, and brackets a run that lost 4 s of CPU or more to the host.

| commit | gateway | runs, by phones |
|---|---|---|
| `462b9e8` | Moorline | 92,400: **12.6**, 7.1, 3.9. 95,600: 8.4, 8.7. 99,000: 7.1, **11.7**, **11.1**. |
| | quiche | 30,800: **94**†, 1.4, 1.1. 33,000: 1.8, 1.5. 34,100: **128**†, **51**†. 35,300: **7.8**†, **113**†. |
| | s2n-quic | 30,800: 2.1, 2.2. 33,000: 6.6, **10.1**, 6.4. 34,100: **18.0**, **30**. 35,300: 8.5, **23**, **20**. |
| `4f7cde1` | Moorline | 83,300: 4.1, 7.4. 89,300: 5.0, **12.3**, 6.6. 92,400: 7.9, 7.6. 95,600: (**31**), (**11.7**). |
| | quiche | 27,800: **4.2**†, 1.3, 1.1. 29,800: **133**†, 2.7, 1.4. 30,800: 1.5, 1.3. 31,900: (**45**†), (**179**†). |
| | s2n-quic | 24,200: 2.5, 2.0. 25,900: 1.8, 1.2. 26,800: 1.5, 1.0. 27,800: **11.2**, **11.1**. 31,900: (**29**), **32**. |

Brackets were not kept for the first. The rule that repeats such runs was set after the second search, and before the third.

## Why the limit is real

At 96,000 phones, a25643b:

| part | share |
|---|---|
| The kernel: 1.05 sends and 0.46 receives a message | 60% |
| Waiting in prefetches, and for the queues of a message's recipients | 6% |
| Ciphers | 4.5% |
| Copies and other library calls | 3% |
| Allocation | 2% |
| Public-key arithmetic and hashing for new handshakes | 2% |
| The rest of the transport and the gateway | 22% |

A tenth of all CPU would have to come from one of these.

- **The kernel's cost for a packet.** It is fixed on plain sockets: 15 other ways to send or receive (`socket-edge.md`) and three other batch sizes won under 1%.
- **The number of packets.** With no ACK sent alone, it would fall by 3%. Beyond that, packets are shared only by making messages wait, and the
  scheduler already spends the delay budget on that.
- **Our own 40%, by a quarter.** Two fifths of it is ciphers, copies, allocation and waiting for memory. In the rest no file has much over 1%, and the
  last four savings won 1 to 1.7% together. A second, special way to send a lone post might win 2% by our estimate, and would state the sending rules twice.
- **Players' delay.** Letting late posts step aside, or longer ACK delays either way, might each win a step. The first two were measured and left, and our
  request to phones was not tried beyond 500 ms.

So this is the limit of this design on plain sockets, as far as we can find. It is no proof that another design could not do better.

Four times the peers would need under 7 µs a message, and the kernel alone takes 5. So that probably needs AF_XDP, which would save 3 µs
but needs privilege.

Handshakes are in `handshake-cost.md`, and bulk in `cost-of-a-byte.md`.
