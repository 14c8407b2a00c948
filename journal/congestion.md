# Keel: a download that does not delay the match beside it

## The problem

With CUBIC a download filled the cell's 500 ms buffer, and ticks beside it took 425 ms at the median. Reordering with no
loss made a download five times slower than on MsQuic, and 1% of radio loss four times slower.

## The prototype's comparison

Four controllers were compared on the referee, and on a model of the transport over 64 paths. BBR and Copa were short
versions written for that. [The prototypes](prototypes.md) names the commit.

| | deep buffer: tick p50 / p99 ms, download | reordering | radio loss | large messages p99 ms | outside a fair share beside CUBIC, of 64 |
|---|---|---|---|---|---|
| Before | 425 / 495, 6.37 s | 5.36 s | 9.24 s | 1,205 to 1,523 | |
| Best peer | 205 / 491, 6.36 s | 1.11 | 2.49 | 722 to 1,111 | |
| CUBIC with the transport's fixes | 434 / 495, 6.37 s | 1.13 | 6.07 | 177 | |
| The same with HyStart++ | 447 / 491, 6.37 s | 1.14 | 6.12 | 174 | 2 |
| Copa | 50 / 148, 6.46 s | 1.14 | 1.48 | 188 | 46, and 1% of the link under jitter |
| BBRv3 | 8 / 73, 6.51 s | 1.15 | 1.54 | 232 | 25, and it broke P1 in 16 of 10,000 seeds |
| A bound only while messages flow | 10 / 41, 6.75 s | | 1.51 | | It got 2% |
| Keel | 13 / 51, 6.69 s | 1.15 | 1.50 | 163 to 173 | 6 |

| Each change by itself, in the prototype | Result |
|---|---|
| Undoing spurious cuts | reordering 1.14 s |
| An adaptive loss threshold | reordering 2.13 s |
| A thin stream's loss cuts nothing | reordering 4.99 s |
| Keel with no other fix | 13 / 51 ms, 1.20 s, 1.49 s, 887 ms |
| Keel with every loss as congestion | radio loss 5.96 s |
| ACKs every 25 ms in place of 8 | 20 / 65 ms, and 42% fewer uplink packets |
| The receiver's wait before it reports a gap | large messages 1,010 ms; 170 with the threshold and undo, which alone gave 1,415 |
| No foreign delay recognised; 0.3 of it matched; 0.7 | Share beside CUBIC .02, .26, .37. Use at 40 ms of jitter .11, .88, .90. Tick p50 after a 60 ms detour 6, 28, 60 ms. |
| Dips by each flow's own clock | Four flows' tick p50 rose from 26 to 95 ms |

## The grid runs the real transport

The prototype's grid modelled loss detection, admission and ACK thinning. Ours runs real connections in the simulator's
world, and so also judges uploads, the MTU and the receiver. The prototype's rules gave nearly
the same figures on it, and three weaknesses were left. Tuning used the 48 paths up to 20 Mbit/s, or the part named.

### Lossy paths

At 5% loss the worst path used 9% of the link. Each cut halved the count of the radio's losses but not of its packets.
That halved the rate that was borne, and brought on the next cut. And the rule for tiny buffers, 0.4% of loss for each
packet of the window, held any window under 13 packets there for good. On 24 paths with buffers of 20 and 100 ms:

| | 3% loss: least, median use | 5% loss: least, median, paths under .6 | most loss at the bottleneck, 5% path | policer: median loss |
|---|---|---|---|---|
| The prototype's rules | .25, .87 | .11, .71, 10 | 9% | 3.9% |
| Halve the evidence, not the rate | .45, .90 | .15, .78, 6 | 9% | 4.3% |
| 1% for each packet | .50, .90 | .11, .86, 8 | 9% | 3.9% |
| Both | .52, .91 | .33, .87, 4 | 9% | 4.0% |
| **Both, with 2% and up to an eighth** | .56, .92 | .53, .89, 1 | 11% | 4.4% |
| No rule for tiny buffers | .56, .93 | .66, .92, 0 | 20% | 4.8%, and up to 49% |

### Starting late beside CUBIC

A flow that joins a full 2 s buffer takes the trough of CUBIC's sawtooth for the path's base. It then sees its own
queue nearly all the time, and got as little as 3%. CUBIC itself gets 18 to 42% there.

| Tried | Late starter, 1 and 4 Mbit/s | Cost |
|---|---|---|
| Keep growing by the additive step while foreign delay is large | Least .03 to .07, and 6 misses of 16 in place of 7 | Tick p99 after a detour rose from 160 to 304 ms. Dropped. |
| The same at 10% a round trip or more | 7 misses | 635 ms. Dropped. |
| A cut while our window has been frozen starts a contest, until a dip removes 3/4 of the delay | 6 misses of 24 in place of 9 | The trough ended it too soon. |
| The same, until the queue drains | 3 misses | Under jitter it would never end, and one overflow would bloat the buffer for good. |
| **The same only above 400 ms, until a dip halves the RTT or takes it below that** | 3 misses of the 24 with 500 and 2,000 ms, in place of 11 | None was seen. |

It needs a loss to start, and a small flow may wait long for one.

### Keel's own flows

Jain's index fell to .8 on 300 ms paths. We first blamed the clocks, and made dips last 50 to 120 ms longer. That
changed nothing, and cost up to 7% of the link under jitter. Nor did extra packets after a dip, a larger step, or less
haste. A trace showed plain slow convergence: a 30 ms queue is a tenth of such a window, and that was all that a flow gave up.

| 100 and 300 ms paths, 72 runs of two and four flows | Misses | Lone flow's use |
|---|---|---|
| Steps in proportion to the round trip, up to threefold | 9 | .93 |
| Keep at most 0.8 of the window after a dip | 4 | .91 |
| Both, with 0.85 | 3 | .92 |
| Both, with 0.8 | 0 | .91 |
| **The same, with dips by the clock to 0.7 in place of 0.5** | 0 | .92, and .91 in place of .88 under jitter |

The prototype's 0.9 for those dips left four flows' median tick at 48 ms, and 0.7 at 37.

## What else the change found

| Fault | Cause and cure |
|---|---|
| A late packet could not be opened | Its number had one byte, which was enough when it left. Then 128 later ones passed it. Numbers have two bytes once the window is 64 packets. |
| A receiver with a small budget stopped a stream that it was reading | It had let the window grow beyond the whole budget. CUBIC's cuts had hidden that. Growth now stops within the budget. |
| A poller of high priority starved a download | An eighth of its claim was never waived, and Keel's ACKs free less than that at a time. |
| A test of datagrams beside an upload failed | It relied on 1% loss to keep the window small. It now names CUBIC. |
| MsQuic sent 10 lone messages 40 times | It adopts the ACK delay that we ask for, asks the same of us, and probes by our transport parameter. A request that looks like that echo keeps our delay. |
| A 100 ms cut cost 508 ms | The PTO allowed for a thinned ACK although a packet in flight had asked for one at once. |
| A narrowed path went unnoticed | Any packet over 1,200 bytes cleared the suspicion. Now only one as large as the lost one does. |

## Results of the first rules

On the referee, with one worker, on a busy 32-core machine. Each range is two runs, and `cellular` is one run of 20 s.

| | Before | Aim | Now |
|---|---|---|---|
| Deep buffer: tick p50 / p99, download | 425 / 495 ms, 6.37 s | 20 / 70 ms, 7.0 s | 14 to 15 / 53 to 55 ms, 6.69 to 6.70 s |
| Reordering: median download | 5.4 s | 1.2 | 1.15 to 1.16 |
| Radio loss: median download | 9.2 s | 1.6 | 1.47 to 1.49 |
| Large messages: p99 | 1,400 ms | 250 | 159 to 165 |
| `cellular`, 3,000 phones: tick p99 / p99.9, packets out a second | 14 / 84 ms | 60 / 120 | 52 / 77, 14,500. quinn: 116 / 714, 15,400. MsQuic: 73 / 641, 15,300. |
| The same with eager repeats | | 15 | 13 / 58, 24,200 |

On a path drawn afterwards (5.9 Mbit/s, 168 ms, a 60 ms buffer, 4 ms of jitter) the median download took 3.61 s against
the best peer's 3.44, and tick p99 was 75 ms against 63. On a second (16.3 Mbit/s, 142 ms, 800 ms, 9 ms) it was 1.89 s
against 1.82, and 57 ms against quinn's 39, which misses the aim of a quarter. On a third (12 Mbit/s, 164 ms, 800 ms, 9 ms) Keel
took 2.35 s and 73 ms. The referee called the peers' runs there invalid, and their best were 2.10 s and 55 ms.

The whole grid, with a seed that tuning never used. The figure is a lone flow's use of the link, the share beside CUBIC,
or Jain's index. A path is missed below .6, outside .2 to .75, or below .9.

| Keel | least | median | most | paths missed | median loss % | paths over 3% | tick p50 | tick p99 |
|---|---|---|---|---|---|---|---|---|
| Clean | 0.73 | 0.95 | 1.00 | 0 | 0.0 | 2 | 15 | 52 |
| Upload | 0.71 | 0.94 | 1.00 | 0 | 0.0 | 2 | 15 | 49 |
| Jitter10 | 0.75 | 0.91 | 0.99 | 0 | 0.0 | 2 | 37 | 73 |
| Jitter40 | 0.42 | 0.87 | 0.92 | 3 | 0.0 | 2 | 93 | 160 |
| Aggregation | 0.70 | 0.92 | 0.99 | 0 | 0.0 | 2 | 28 | 88 |
| Loss1 | 0.62 | 0.95 | 1.00 | 0 | 0.0 | 5 | 14 | 100 |
| Loss3 | 0.52 | 0.93 | 1.00 | 2 | 0.0 | 8 | 15 | 128 |
| Loss5 | 0.23 | 0.92 | 0.99 | 3 | 0.0 | 7 | 16 | 136 |
| Bursts | 0.68 | 0.93 | 0.99 | 0 | 0.0 | 2 | 12 | 110 |
| LossAndJitter | 0.32 | 0.91 | 0.97 | 5 | 0.0 | 5 | 33 | 129 |
| Reordering | 0.71 | 0.94 | 0.99 | 0 | 0.0 | 2 | 17 | 58 |
| Policer | 0.70 | 0.99 | 1.06 | 0 | 6.1 | 46 | 2 | 71 |
| Steps | 0.56 | 0.92 | 1.00 | 1 | 0.0 | 3 | 17 | 119 |
| Fading | 0.43 | 0.83 | 0.99 | 12 | 0.0 | 3 | 14 | 125 |
| Detour | 0.65 | 0.92 | 0.96 | 0 | 0.0 | 2 | 70 | 115 |
| CubicLeaves | 0.56 | 0.95 | 1.00 | 1 | 0.2 | 2 | 15 | 185 |
| Cubic | 0.17 | 0.38 | 0.83 | 8 | 0.5 | 8 | 386 | 500 |
| CubicFirst | 0.04 | 0.34 | 0.70 | 14 | 0.5 | 11 | 393 | 531 |
| CubicLater | 0.15 | 0.40 | 0.77 | 7 | 0.5 | 6 | 386 | 501 |
| CubicJitter | 0.17 | 0.39 | 0.82 | 4 | 0.5 | 10 | 388 | 507 |
| CubicCodel | 0.37 | 0.52 | 0.81 | 3 | 0.8 | 21 | 14 | 87 |
| Own2 | 0.69 | 1.00 | 1.00 | 4 | 0.0 | 5 | 20 | 77 |
| Own4 | 0.74 | 0.99 | 1.00 | 4 | 0.0 | 8 | 28 | 131 |
| OwnClocks | 0.77 | 0.99 | 1.00 | 3 | 0.0 | 9 | 29 | 131 |
| OwnRtts | 0.63 | 0.98 | 1.00 | 15 | 0.0 | 4 | 22 | 107 |

| CUBIC | least | median | most | paths missed | median loss % | paths over 3% | tick p50 | tick p99 |
|---|---|---|---|---|---|---|---|---|
| Clean | 0.63 | 0.98 | 1.00 | 0 | 1.4 | 21 | 416 | 498 |
| Jitter40 | 0.23 | 0.97 | 1.00 | 8 | 1.9 | 26 | 416 | 531 |
| Aggregation | 0.41 | 0.98 | 1.00 | 3 | 1.6 | 23 | 415 | 508 |
| Loss1 | 0.00 | 0.29 | 0.99 | 41 | 0.0 | 4 | 18 | 120 |
| Loss3 | 0.00 | 0.18 | 0.98 | 49 | 0.0 | 1 | 23 | 171 |
| Loss5 | 0.00 | 0.12 | 0.99 | 52 | 0.0 | 1 | 31 | 194 |
| Bursts | 0.01 | 0.59 | 1.00 | 33 | 0.0 | 7 | 13 | 197 |
| Reordering | 0.45 | 0.97 | 1.00 | 2 | 2.0 | 24 | 104 | 495 |
| Policer | 0.18 | 0.98 | 1.06 | 3 | 7.6 | 42 | 4 | 66 |
| Steps | 0.57 | 0.97 | 1.00 | 1 | 2.5 | 26 | 427 | 933 |
| Fading | 0.43 | 0.98 | 1.00 | 7 | 2.1 | 23 | 263 | 612 |
| CubicFirst | 0.20 | 0.44 | 0.58 | 1 | 0.8 | 13 | 402 | 500 |
| Own4 | 0.53 | 0.97 | 1.00 | 20 | 2.0 | 27 | 390 | 517 |

The late starter still misses on 14 paths of 64, against the prototype's 15. Twelve have a 2 s buffer, and there most now get
.14 to .20 where they got .03 to .19. The other two, at 300 ms with a 100 ms buffer, got .26 under the prototype's rules, so
tuning for Keel's own flows cost them their fifth. Giving up a fifth of the window only while no loss binds it did not win
that back. The depth of dips by the clock is the next suspect.

Seeds then found that small bursts hold accepted bytes past P1's deadline on round trips of a second. What may wait
beyond the window is now bounded by the pacer, and what was accepted in slow start leaves unpaced. A flood of datagrams
passed the dips, and took a 20 ms round trip to 193 ms. ECN counts ran ahead of an ACK that stopped at a gap.

## Meeting a rival by its losses

The first rules queued 0.7 of any foreign delay, since one dip cannot tell a rival from jitter. That lengthened ticks on every
jittery path, and still lost to CUBIC at 300 ms. Traces showed why. A dip to 0.7 of the product drains the rival's short queue along with
ours, so Keel took that queue for its own, and yielded to delay and to loss both.

A rival that fills the buffer also overflows it, and jitter does not. So the contest now starts at any cut under foreign
delay, and nothing is matched outside it. Each row below takes one change out again. The columns are 48 runs as a late
starter at 4 and 12 Mbit/s with buffers to 500 ms, 96 of four flows with differing clocks at 1 and 4 Mbit/s, and 96 lone runs each.

| | Late beside CUBIC: least, misses | Jain: least, misses | 40 ms of jitter: least use, tick p50 | Detour: median use, tick p50 |
|---|---|---|---|---|
| All changes | .36, 0 | .83, 1 | .61, 64 | .88, 21 |
| A contest only above 400 ms | .11, 7 | .83, 1 | .57, 62 | .88, 21 |
| One dip ends a contest | .22, 0 | .83, 1 | .61, 64 | .88, 21 |
| Matching 0.7 of foreign delay | .39, 0 | .66, 6 | .65, 94 | .89, 47 |
| No packet time in entitled | .14, 2 | .71, 4 | .65, 62 | .86, 19 |
| Resuming by the measured rate | .24, 0 | .64, 2 | .61, 59 | .85, 16 |
| One dip raises the floor | .31, 0 | .83, 7 | .61, 70 | .90, 24 |
| Dips by the clock to the base, not the floor | .32, 0 | .83, 2 | .61, 64 | .84, 20 |
| No brief dips | .30, 0 | .83, 1 | .60, 62 | .87, 21 |
| Two packets left in a dip | .36, 0 | .83, 1 | .61, 64 | .88, 21 |
| Periods by the smoothed RTT | .36, 0 | .83, 1 | .61, 67 | .89, 24 |
| A pace of 1.25 | .33, 0 | .84, 2 | .62, 64 | .88, 22 |
| One calm loss is always evidence | .36, 0 | .70, 3 | .61, 64 | .88, 21 |

Some gains show only in a corner. With 20 ms buffers and 40 ms of jitter, a pace of 1.1, 1.25 and 1.5 gave a median use of .76, .71 and .65.
A pace of 1.5 in slow start took tick p99 on the drawn path of 16.3 Mbit/s from 55 ms to 47 or 48, where quinn had 39 to 41, with the same download.

| Failed | Result |
|---|---|
| Slowing slow start to 1.25 only once a queue shows | 51 to 54 ms on that path |
| No cut after a dip that did not drain; an extra packet after a dip; a smaller step; no haste | Of 288 runs, 16 missed Jain's index before, and 12 to 19 with each: no cure |
| Asking for two calm losses after any overflow | Slow start's overflow set it off, and a path with 1% loss and ACKs in clumps fell to .58. A test caught it. Now only heavy loss with no queue does. |
| Bearing only the recent loss that the radio's rate explains | At 5% loss, 15 to 29 runs of 72 missed in place of 3 |
| Leaving a slow link's packet spacing out of the jitter that counts as calm | The least use at 1% loss fell from .53 to .29 |
| A contest from slow start's own overflow | A lone flow kept 100 ms of queue for 10 s |
| No bound on the packet time in entitled | In an overloaded gateway it reached 2 s, and flows never dipped. A test's stall of 3.6 s went with the bound. |

Where Keel gets up to .79 beside CUBIC, a trace shows it obeying its loss window alone. CUBIC's bursts of 12,000 bytes meet a buffer of 14,000. Smaller
bursts would help CUBIC, but would also move the yardstick, so they were left.

The changed timing also made a test of a heavy connection's streams fail. A stream under repair was left out of a shared turn's lead, and a needless
repair moves nothing. It now leads after the others. That test gets about one turn a period, and before the scheduler last changed it failed at 4 of 9 nearby loads
under the first rules too, where we traced one failure to a wait for credit.

The whole grid, with a seed that tuning never used (31), before the packet time was bounded. Of the misses beside CUBIC, all but one have a 2 s buffer.
There fast paths got worse: at 100 Mbit/s a flow that meets no loss starts no contest, and matches nothing. A rival could also be told by a floor that keeps rising.
On 40 paths drawn afterwards, from 4 to 50 Mbit/s with buffers to 500 ms, 120 runs beside CUBIC gave .24 to .76, and one missed.

| Keel | least | median | most | paths missed | median loss % | paths over 3% | tick p50 | tick p99 |
|---|---|---|---|---|---|---|---|---|
| Cubic | 0.15 | 0.48 | 0.71 | 4 | 0.5 | 10 | 387 | 500 |
| CubicFirst | 0.01 | 0.41 | 0.71 | 12 | 0.5 | 8 | 390 | 515 |
| CubicLater | 0.05 | 0.49 | 0.73 | 8 | 0.4 | 6 | 387 | 500 |
| Own2 | 0.91 | 1.00 | 1.00 | 0 | 0.0 | 4 | 16 | 48 |
| Own4 | 0.87 | 1.00 | 1.00 | 2 | 0.0 | 9 | 22 | 84 |
| OwnClocks | 0.95 | 1.00 | 1.00 | 0 | 0.0 | 10 | 21 | 98 |
| Jitter40 | 0.62 | 0.87 | 0.95 | 0 | 0.0 | 2 | 58 | 110 |
| Clean | 0.77 | 0.94 | 1.00 | 0 | 0.0 | 1 | 13 | 46 |
| Upload | 0.73 | 0.94 | 1.00 | 0 | 0.0 | 1 | 13 | 48 |
| Jitter10 | 0.76 | 0.90 | 0.98 | 0 | 0.0 | 1 | 28 | 59 |
| Aggregation | 0.76 | 0.92 | 0.99 | 0 | 0.0 | 1 | 25 | 64 |
| Clumps | 0.38 | 0.84 | 0.94 | 5 | 0.0 | 4 | 47 | 193 |
| Loss1 | 0.52 | 0.94 | 1.00 | 1 | 0.0 | 3 | 14 | 101 |
| Loss3 | 0.61 | 0.93 | 0.99 | 0 | 0.0 | 5 | 16 | 130 |
| Loss5 | 0.29 | 0.91 | 0.99 | 2 | 0.0 | 6 | 16 | 146 |
| Bursts | 0.58 | 0.92 | 0.98 | 1 | 0.0 | 1 | 11 | 107 |
| LossAndJitter | 0.55 | 0.89 | 0.97 | 1 | 0.0 | 4 | 22 | 114 |
| Reordering | 0.75 | 0.94 | 1.00 | 0 | 0.0 | 1 | 14 | 52 |
| Policer | 0.77 | 0.98 | 1.06 | 0 | 6.0 | 41 | 2 | 68 |
| Steps | 0.55 | 0.93 | 1.00 | 1 | 0.0 | 3 | 14 | 112 |
| Fading | 0.46 | 0.80 | 0.99 | 12 | 0.0 | 3 | 11 | 124 |
| Detour | 0.65 | 0.89 | 0.93 | 0 | 0.0 | 1 | 14 | 57 |
| CubicLeaves | 0.53 | 0.96 | 1.01 | 1 | 0.2 | 2 | 13 | 188 |
| CubicJitter | 0.04 | 0.48 | 0.68 | 5 | 0.5 | 8 | 396 | 507 |
| CubicCodel | 0.37 | 0.52 | 0.70 | 0 | 0.9 | 18 | 13 | 73 |
| OwnRtts | 0.59 | 0.98 | 1.00 | 17 | 0.0 | 4 | 18 | 43 |

### On the referee

[The performance page](figures-of-0.2.1.md#mobile-paths) has the table. Six drawn paths had 30 phones, each with two downloads. The peers were quinn, quiche, MsQuic and
s2n-quic, of which the best counts. The referee called some of their runs invalid. These paths were also used to choose slow start's pace.

| Mbit/s, RTT, buffer | trouble | median download, s: Keel, best peer | slowest | tick p99, ms |
|---|---|---|---|---|
| 16.3, 142, 800 | 9 ms jitter | **1.84, 1.35** | 1.95, 1.83 | 48, 39 |
| 2.9, 140, 637 | 0.6% loss, 8 ms jitter | 2.42, 2.34 | 2.78, 4.91 | 138, 204 |
| 26.6, 176, 49 | 1.4% loss | 3.83, 5.65 | 4.51, 9.18 | 202, 214 |
| 3.8, 70, 152 | 0.5% reordered | 2.28, 2.16 | 2.37, 2.39 | 50, 142 |
| 3.8, 24, 168 | 0.2% loss, 6 ms jitter | 2.26, 2.12 | 2.37, 2.28 | 46, 166 |
| 10.8, 110, 714 | none | 2.18, 2.10 | 2.54, 2.39 | 50, 88 |

Seven runs of earlier builds gave 1.35 to 1.38 s on the first path. Half of its downloads start cold, so the median may have crossed from one half to the other.
That was not checked.

An nftables counter took `cellular`'s bytes at 3,000 phones over the whole run. Ramp and drain took 4.5 s with Moorline, 9 to 10 with quinn and s2n-quic and 25 to 33 with
the others, which inflates the peers' counts.

| MB | Moorline | eager | s2n-quic | quinn | MsQuic | quiche |
|---|---|---|---|---|---|---|
| To phones | 90 | 129 | 104 | 115 | 148 | 149 |
| From phones | 49 | 50 | 52 | 46 | 55 | 65 |

Phones send Moorline about 11% more packets a second than they send quinn. The likely cause is the ACKs that a lone message asks for.

## Loss detection as a type

`Recovery` and `Idle` were first made to own their state, with `feedback.rs` between them and the connection. The totals
of 2,000 seeds differed in the fifth digit afterwards, so the traces were not all the same. By reading, that is because
acknowledged packets now leave flight before lost handshake data asks whether the window is full.

The mobile paths in docs/performance.md are of 6920538, before its last rebase.

## Weak spots on the grid of 0.2.0

- It gets under a fifth beside CUBIC on most fast paths with a 2 s buffer, where a small flow waits long for the loss that starts a
  contest. Starting late at 100 Mbit/s and 300 ms, it got 0.17 with a 500 ms buffer.
- Near 5 Mbit/s with a 20 ms buffer, CUBIC's bursts cost it more losses than Keel, which then gets up to 0.79.
- Jain's index is under 0.9 in 2 of 192 runs, both at 300 ms with a 20 ms buffer, and more often with a buffer of three packets.
