# A packet's way through a connection

## The problem

Our own code took 3.6 µs a message where the roofline allows 0.6, and [every profile was flat](mixes.md#where-the-time-goes). This is the part in `connection/`, apart from streams.

Times on a shared machine swung by half, so we counted instructions. `benches/packets.rs` plays a gateway and 400 phones in memory, and callgrind's counts repeat to 0.3%, but for
2% in the large scene. They include the ciphers, streams and the partition. Under valgrind ring takes no VAES and SHA-256 is in software, so ciphers count for too much.

| an echo, one packet in and one out | instructions | ns with 20,000 phones, side by side, one run |
|---|---|---|
| Before | 14,750 | 2,160 |
| After most of this, and the first change to streams | 10,680 | 1,450 |
| The prototype's lane, on ring | 7,590, of which about 2,300 are the lane's own | 940 |

## What each change gains alone

Instructions a message, beside the commit before. Other work landed in between, so these do not add up to the fall in the total.

| change | ticks | uplink | echo | lossy | large | requests | rooms |
|---|---|---|---|---|---|---|---|
| *Before* | 9,600 | 8,000 | 14,750 | 17,790 | 59,250 | 31,390 | 10,260 |
| Timers of silence are worked out only after a silence | -430 | -209 | -224 | -304 | -339 | -544 | -241 |
| A thin connection has no pacer | -191 | -44 | -303 | -304 | -67 | -319 | -189 |
| STREAM and ACK are read in line, and the route is compared once | -87 | -349 | -438 | -563 | -1,137 | -607 | -118 |
| The highest received range is inline | -47 | -194 | -257 | -336 | -655 | -406 | -65 |
| Loss is looked for only behind an overtaken packet | -77 | -47 | -238 | -227 | -261 | -249 | -87 |
| The builder skips questions that cannot matter | -146 | -11 | -185 | -218 | -280 | -187 | -138 |
| Acknowledged packets are read where they lie | -73 | +6 | -76 | -73 | -231 | -67 | -73 |
| `Plan::Streams` | -224 | -110 | -176 | -235 | -324 | -339 | -205 |
| Varints without an indirect jump, and one check for a header | -139 | -82 | -264 | -263 | -437 | -280 | -137 |
| Level and draft stay in registers; the calm span and the need of IDs are noted (two commits) | -270 | -170 | -262 | -338 | -515 | -465 | -216 |
| Lists of several frames are reused | +4 | -3 | +19 | +19 | +36 | +11 | +5 |
| Three gaps among received packets are inline | +22 | +12 | +52 | +61 | +79 | +61 | +23 |
| The route is borrowed, and a thinned path's request is settled early | -15 | -43 | -84 | -76 | -196 | -126 | -21 |

The two that cost instructions save allocations that these scenes never make: each packet has one frame, and our phones skip no number, as quinn's do. Their gain was not measured.

## The choices

- **One path.** `Plan::Streams` is a value of the plan, for a steady connection with only its streams' frames. The same builder is compiled once more with that value known.
  `specialised!` had been meant to do this, and the assembly showed that it did not: the compiler forgets what it has read from a connection at the first call or store that might change it.
- **A server wakes at a lower bound** of its keep-alive and idle timers, which the next packet nearly always moves. A silent peer can cost one needless turn. The auditor recomputes the span.
- **The pacer lives with the controller.** With under half of an initial window in flight it never held a packet back, and took 156 instructions twice for each echo.
- **A tap's closure takes values.** One that borrowed `level` kept it in memory for the whole packet, although there was no tap.

## What failed

**A hot record and a cold part.** "Put a connection's cold fields at its two ends, and load only the middle" loaded 1,060 of 1,272 bytes. One process switched between the two at random for each step,
with the new way twice as a control. These are ns for a packet in and one out, with 20,000 phones.

| three runs | whole | hot part | hot part again |
|---|---|---|---|
| echo | 1,155, 1,255, 1,294 | 1,154, 1,244, 1,271 | 1,173, 1,235, 1,277 |
| rooms | 1,910, 1,449, 2,094 | 1,885, 1,427, 2,066 | 1,886, 1,406, 2,092 |
| requests | 1,781, 1,304, 1,696 | 1,784, 1,310, 1,718 | 1,793, 1,308, 1,728 |

That is 1% either way, since a new stream reads the cold end. It was reverted. Adjacent lines are nearly free, and the rare parts were boxed already.

So the planned boxed cold part with one summary was **not built**. By the assembly, a summary would save about ten instructions at each of six checks. A record of ten lines needs times and packet numbers
of 32 bits everywhere. Packets in flight stay on the heap: thinned ACKs leave five to ten, and a connection has 8 bytes to spare in its size class.

A handshake's instructions were counted too. They are nearly all TLS's.

## Open: a faster worker draws more packets

A worker asks for [fewer ACKs](acks-and-repeats.md#thinning-more-on-a-busy-worker) from 65% load. With the same 8,000 phones of `mix-rooms`, packets in for each message rose from 0.34 to 0.49 as the
code got faster. "Ask for fewer ACKs from half load" gave ACKs a mark of their own. Side by side with 7,000 phones it had 0.43 and 0.37 against 0.59 and 0.62, so the mark is the cause.
Those runs were invalid, on a loaded machine, and their p99 was worse: 22 and 18 ms against 8 and 11.

It was **reverted**, since `players_keep_their_delay_beside_large_rooms_that_grow_loud_slowly` failed. That allows a p99 of 25 ms.

| mark, % | 30 | 45 | 49 | 50 | 55 | 60 | 64 | 65 |
|---|---|---|---|---|---|---|---|---|
| The players' p99, ms | 27 | 20 | 26 | 37 | 23 | 16 | 28 | 10 |
| The same, with the new mark only while no flow is heavy | 20 | 23 | 26 | 32 | 22 | 16 | 28 | 10 |

There is no trend, and even 64% fails. So 45% or 55% would pass by luck, and 65% may too. First find why the scheduler's outcome swings so far, and then lower the mark.

## Why the gateway takes four times the benchmark's time

The benchmark's echo takes about 1 µs, and the gateway 4.2 µs of user time a message. This is one profile of `harbor.toml` at 16,000 phones, with 9,400 samples in user code. It is of a `quick` build
on a loaded machine, and the referee called the run invalid. Inlined code counts with its caller.

| part | share, % | µs | in the benchmark's echo |
|---|---|---|---|
| Partition | 20 | 0.84 | But for the worker's loop |
| Connection and wire | 19 | 0.78 | Yes |
| Packets' and IDs' ciphers | 14 | 0.59 | With short packets, and with kept key schedules |
| TLS | 10 | 0.42 | No |
| Streams | 6 | 0.23 | One stream |
| Groups | 6 | 0.24 | No |
| libc, mostly copies | 5 | 0.22 | Hardly |
| The allocator | 5 | 0.20 | No |
| Datapath | 4 | 0.17 | No |
| Tick thread | 4 | 0.15 | No |
| Queues, the handler and the rest | 8 | 0.33 | Hardly |

So about 1.7 µs is work that the benchmark does not do. The rest is 2.4 µs for 1.6 packets, which is three times the benchmark's price for the same code.

Prefetch instructions themselves hold about 0.35 µs. Of that the connection has 0.14, keys 0.04, a stream and its bytes 0.04, the handler 0.02 and packets in flight 0.01.
That leaves over 1 µs, spread evenly over all lines. It may be code and branch history that each system call leaves cold, the build's sixteen codegen units against the benchmark's one, or the
busy neighbours. **These were not told apart:** the machine has no counters. A guided build, which mostly rearranges code, gains a tenth of all CPU, which fits the first.

## What is left

An echo has about 2,700 instructions here, where it had 5,000, with no part over 100. `mix-uplink` sends nearly one lone ACK for each message: `--max-ack-delay 250ms` made 0.98 into 0.57 in one run.
That would cost every phone's probe timeout as much, so the default stays.
