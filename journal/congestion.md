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
world, at about 5 µs a packet, and so also judges uploads, the MTU and the receiver. The prototype's rules gave nearly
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

## Loss detection as a type

`Recovery` and `Idle` were first made to own their state, with `feedback.rs` between them and the connection. The totals
of 2,000 seeds differed in the fifth digit afterwards, so the traces were not all the same. By reading, that is because
acknowledged packets now leave flight before lost handshake data asks whether the window is full.
