# The audit: judging a record

**Problem.** The simulator and `moorline phones` are built on the transport, so both ends could share a mistake.
The audit has another stack for its phones, and a checker that only reads files. [docs/audit.md](../testbed/audit/README.md) has the rules.

## Choices

- **Applications note, and the checker judges.** A read is noted as a length and a CRC. Each stream sends its own part
  of a random pad, so the checker can work out every byte, and a mix-up between streams shows.
- **One unbuffered write for each note**, so SIGKILL loses none. A send is also noted before it is made, since the
  process can die between the call and its note.
- **The server name carries the connection's number**, so a bad handshake that wrongly completes can be traced.
- **Four servers at once.** One after another, the faults would take over five minutes.
- **The deadline is excused by the kernel's count of CPU waits**, not by the transport's own figures. At a host load
  of 60 no tick could be judged, and the checker says so. At 20, 1,078 were.
- **Phones note the IDs at their sockets.** That shows reuse of an ID, and times an ACK, with no keys. The first try at
  ACKs looked for a packet that broke a second's silence, and found none: the forced changes of ID leave no silence. A
  packet under a new ID always calls for an ACK, and the answers came after 25 and 50 ms, as advertised.
- **Every run doctors its own record.** A stored sample would drift from the format.

## What it found

1. **A quinn phone went silent after a key update**: 2 of 8,625 connections. Our update began on a lone ACK. quinn
   followed without sending, and was later told to update again, which RFC 9001 6.1 forbids and quinn allows. Its
   packets were then two generations ahead. Trying those keys too would double the cost of a forgery, so `52d2eb6` asks
   for an immediate ACK instead. The first version sent the PING in a second packet, which a memory test caught.
2. **Data was confirmed that nobody could read**: 5 streams, with a 40 ms round trip. A handshake that finished after
   `Listener::drain` was closed gracefully, and that acknowledged its first streams. `882b505` aborts it. On loopback
   the rule fired once, in a record that was not kept.
3. **A drain lasts until its timeout if any phone has vanished**, as it waits for that phone's ACK. The operations
   page now says so, and the audit drains with a 4 s timeout.
4. **"Returning clients wait instead of being refused" was untrue.** At peak load 21 of 292 were refused, the first 1.1 s
   after the restart, and so were 62 of 245 with only 3,000 phones on starved cores. P5 allows that, so the claim was
   narrowed, and `restart admission` with it.
5. **An operator could not see why a rush was refused.** The manual said that `top`'s LOAD was all busy time, and it
   leaves new handshakes out. The manual now says so.
6. **Three more claims were too wide**: that no ID is ever used on two paths, that only the token of the ID in use counts,
   and that every whole packet is processed, which shedding breaks. All were reworded. Moves for load, ACK thinning and
   the early repeat had no test, and now have.

## 20,000 phones a server, on separate machines

`good handshake` was broken 1, 4 and 2 times in three early runs. Each later commit had one run, with the same load and
network settings. The rules were tightened before `a25643b`.

| | `c68162c` | `d8cef82` | `a25643b` | `b644def` | `462b9e8` | `4f7cde1` | `470da7e` | `2753e05` |
|---|---|---|---|---|---|---|---|---|
| Connections, streams and MB read | 10,872, 13,156, 455 | 11,505, 14,006, 516 | 11,721, 14,132, 519 | 11,784, 14,144, 509 | 10,698, 12,725, 416 | 10,045, 12,078, 384 | 12,143, 14,727, 561 | 10,798, 12,821, 416 |
| Wrong bytes | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `good handshake` | 0 | 0 | 0 of 7,571 | 0 of 7,613 | **2 of 6,790**, at 5.1 and 5.3 s | 0 of 6,375 | 0 of 7,857 | 0 of 6,968 |
| `restart admission` | **1 of 462** | 0 of 435 | 0 of 494 | 0 of 478 | 0 of 427 | 0 of 437 | 0 of 439 | 0 of 445 |
| `true cause` | **3** timeouts after a pause and a cut | **1** close in a drain | 0 | 0 | **1** timeout after a pause and a cut | 0 | 0 | 0 |
| `no hang` | **1** of those phones, after 17.0 s | **1** server, after 18.0 s | 0 | 0 | 0 | 0 | 0 | 0 |
| `progress` | **1** of those phones | 0 | **1** phone, after a pause | 0 | 0 | 0 | 0 | 0 |
| `drain` | 0 of 554 | **1 of 536**, the same close | 0 of 550 | 0 of 532 | 0 of 570 | 0 of 566 | 0 of 538 | 0 of 558 |
| Most that a server's interface dropped in a second | 35% | 37% | 55% | 28% | 30% | 36% | 19% | 33% |

- **A first flight got only four chances**, at 0, 1, 3 and 7 s, and one handshake never finished. With 30% of the gateway's
  datagrams dropped on loopback, 3,672, 1,422, 334 and 111 handshakes ended near those times, and 51 never did. `d8cef82`
  repeats the flight when a client probes for it (RFC 9002 6.2.3).
- **A drain closed a handshake without code 0.** The server closed before the phone's Finished arrived, and RFC 9000 10.2.3
  hides the code in handshake packets. `bde6b4e` lets the handshake finish. `drain handshake` was added, and a server's
  close lost its excuse for a hidden code.
- **A server took 18.0 s to notice a lost phone**, since its own keep-alive of 6 s restarted the 12 s timer. The rule was left,
  and `67cdd13` gives up sooner. The rule then went from 17 s to the new promise, 16.3 s with the clocks' skew.
- **An ID could reach a second path** after 1 s, and the rule excused that. `9319a07` ended it, and the excuse went too.
- **A pause stretched quinn's round trip**, to 0.9 s, so that its two probes fell in the two cuts. `a2bfb0d` reads all that
  waits before it answers. That was taken for the whole cause of the timeouts at `c68162c`, and the next run showed another.
- **An ACK was sent only once.** At `a25643b` a phone changed port in a pause, and never read again. It sent at 9.96, 13.52
  and 20.63 s, an unbroken back-off, so no ACK reached it. Other packets did, at 8.65 and 10.05 s. A repeated challenge
  carried no ACK, and quinn with a full window sends neither a response nor an ACK. So the server stayed at its amplification
  limit. It heard the last probe, from a third new port, and did not answer, probably for want of an ID. The record decrypts
  nothing, so this is read from the times and the code. `99aa7f3` repeats the ACK and rations IDs. The stall did not recur,
  but it had been 1 of 53 roaming players, and the network dropped less.
- **A pause can be the server's first round trip.** At `462b9e8` a phone's Finished arrived as the pause began, and the phone heard
  nothing more. A proxy that holds the Finished for 2 s and drops the next 0.6 s of answers shows it each time. The server
  sends nothing for 4.3 s, cannot read the phone's Handshake probes, answers its keep-alive with a bare ACK, and first probes after 5.1 s.
  With that probe in a cut, the first byte came 12.8 s after the dial. In the real run the bare ACKs were presumably lost too.
  `4f7cde1` takes no sample across a worker's own stall. With SIGSTOP in place of the proxy's delay, data came again after
  1.03 s and not 5.14 s (medians of 13 phones). A delay in the network still gives 12.9 s. `b644def` had the same fault and kept every
  rule, so a clean run proves little.

The network dropped less at `470da7e` than in any earlier run of this size, so its faster handshakes do not show a gain.

With 8,000 phones a server, `c68162c` kept every rule, and the interfaces dropped up to 12%.

## Overload on one machine

| commit | cores | background phones | result |
|---|---|---|---|
| `d8cef82` | 18 | 20,000 a server, 4 workers | All rules kept. Busy servers refused 307 of 6,238 good handshakes. |
| `c43f614` | 18 | 36,000 a gateway, 12,000 a recording server, 2 workers | Nothing wrong, stalled or hung. 21 of 292 returning phones were refused. |
| `a5974e3` | 12 | 66,000, the gateway alone, 4 workers | Nothing wrong, stalled or hung. 36 refusals broke two rules, which then trusted the gateway's load figure. |
| `b7ca05e` | 16, shared with compilers | As at `c43f614` | **2 stalls, and 7 of 330 returning phones answered late.** |
| `a8d5551` | The same | The same | Only `whole timeout` complained, wrongly (see below). 2,481 of 6,530 good handshakes were refused. |
| `b644def` | 16, mostly free | The same | All rules kept. 108 of 6,263 were refused. |
| `462b9e8` | The same | The same | All rules kept. 251 of 6,414 were refused. |
| `4f7cde1` | The same | The same | All rules kept. 782 of 6,300 were refused. |
| `470da7e` | The same | The same | All rules kept. 408 of 6,114 were refused. |
| `3a0d046` | The same | The same | All rules kept. 203 of 6,151 were refused. |
| `2753e05` | The same | The same | All rules kept. 260 of 6,136 were refused. |
| `552c0cb` | The same, with one compiler | The same | All rules kept. 525 of 6,117 were refused. |

At `b7ca05e` a thread of the gateway waited for a CPU in 19 of 20 samples, so the run says nothing about a regression.

- **Stalls of 5.0 and 6.0 s** came while work waited up to 850 ms and a third of the arriving datagrams were dropped, at the
  socket or by shedding. One phone got its ticks throughout, so its uplink was stuck. Its ACKs probably kept it from being spared
  as a quiet phone. The other had measured a round trip of 0.9 s in its handshake, so each lost probe cost seconds.
  `b1dd9d1` spares a phone of which only ACKs were heard. The run before it had no stall either, so it is not proved here.
- **Returning phones were answered after 5.0 to 7.2 s.** A newcomer that had waited 2 s was dropped without an answer. That
  fits twice into the time before quinn's fourth Initial, which was refused. `a8d5551` refuses it at once.

## Where the audit was wrong

Each was traced in the record before anything was changed. The corrected checker still finds the 5 streams above.

| complaint | cause | change |
|---|---|---|
| 7 streams had no outcome at the server | It was killed within 0.12 s of their connection's end, while their reader slept on purpose. | A kill within 1 s of the end excuses them. |
| 3 confirmed streams were not read | The server was killed with the bytes still unread. | A kill excuses that at any time. |
| A phone timed out after 17.1 s, not 17 | Its handshake took 4.5 s, and quinn waits three probe timeouts. That is inferred: no RTT was noted then. | The bound uses the noted RTT. |
| 3 phones were reset with no cause | A pause struck their handshake. They had finished, and the server never did. | A fault during an unanswered handshake is a cause. |
| A phone never heard from the gateway | It changed port 0.12 s after its handshake, probably with its Finished lost. RFC 9000 9 forbids that. | Phones wait for HANDSHAKE_DONE. |
| 36 phones were refused by a gateway that was not busy | It was taking 11,000 handshakes a second, which its load figure leaves out. That run has no count from the kernel. In a repeat, the figure was 76% with the workers at 96 to 98%. | Busy is a worker over 90% by the kernel's count, in place of the server's own 80%. |
| A server timed out 11.09 s after its last read | The read was of bytes that had waited 0.9 s behind a blocked echo. The timeout came 12.002 s after the phone's last packet. | A read is dated back by the time that the echo spent sending. Every read also counts from when the phone sent its bytes. The first correction left out all reads after a send, which was weaker on a slow path. |

The 5 s for a good handshake was left as it is, although it fails when the test network drops a fifth of the packets.

## An ACK after 51 ms

CI failed once at `06dd9cc`: 1 of 3,685 ACKs came after 51 ms, where the rule allows 50. That record was not kept, so its cause is
inferred. 25 ms twice suggested a timer that a move had lost, and that guess found no support: in 8 runs on a quiet disk the slowest
of the library's 14,000 ACKs took 28 ms.

Every `write` and `pwrite` was then timed, with `dd` and `sync` running beside the audit. 1 of 8 runs under the heavier load gave the same
complaint, 51 ms again. Both threads of the recording client had spent 30 ms writing a note, from just before the ACK was due until it was noted.
So the test was timing its own disk. Notes now stay in `/dev/shm` until the run ends, and the limit is the same. The servers' state
stays on the disk. 8 runs under that load kept the rule.

- **The same trace showed a fault in the product**: [workers waited for the disk](restart-hints.md#who-writes) too.
- **An excuse for stopped CPUs was built and removed** (`7d1bda8`). Single virtual CPUs were seen to stand still for up to 12 ms, unnoticed by the
  kernel's count of waiting. A process napping on each CPU noted that, and the rule subtracted it. The second reading refused it: no
  such stop had broken a rule, a stop on an unrelated CPU hid planted faults, and on 4 CPUs the naps cost 13% of the judged ACKs.
- **A doctoring crashed** in about 1 record of 30, on a stream whose server had no outcome before it was killed. The phone's close had
  never left. In one run the server saw all 250 closes after which quinn sent a datagram, and none of the 10 after which it sent nothing. quinn
  holds a close back for the congestion window if stream data is waiting.

## A phone that stayed silent after a short cut

`testbed/audit/run` broke `no hang` at `3a0d046`, in 1 of 20,862 cases, and was not repeated. The run on 8 machines was not made for that commit.

| seconds | the record |
|---|---|
| 13.008 | The phone finishes its handshake and sends 12,744 bytes, which fills its window. The server reads 8,129, and a 2 s cut takes all its answers. |
| 15.02 | The phone gets its first 1-RTT packet, a probe. |
| 21.00 | An 18 s cut begins. |
| 25.01 | The server times out. It has heard nothing since 13.009, although the path worked for 6 s. |
| 27.48 | The phone sends at last, which restarts its idle timer. |
| 39.49 | It times out, 18.5 s after the long cut began. |

The server repeats an ACK [only for a second](endings.md), so its probes after the cut had none. quinn sends nothing while its window
is full, neither an ACK nor a keep-alive. It also keeps the back-off of its Handshake probes when it discards those keys, against
RFC 9002 6.2.2. Nine of them fit into the cut, and 512 times its 1-RTT probe timeout of 28.3 ms is the 14.48 s that it waited. The record decrypts
nothing, so this is read from the times and both stacks' code.

A proxy that cuts every connection for 2 s at its Finished shows the same, with no second cut. Each row is one run on loopback.

| server | phones with a 12 s timeout that stayed that long | timed out by the server 12 s after the handshake |
|---|---|---|
| `470da7e` | 25 | 8 |
| `3a0d046` | 21 | 4 |
| `3a0d046`, repeating an ACK for 60 s | 21 | 0 |

So the fault is older than the last two changes. The third row only tests the cause: what such late ACKs do to a phone's round trip was not measured.

**The fix** repeats an ACK of any age, but only until HANDSHAKE_DONE is acknowledged. That is the one time at which a phone's back-off can
outgrow the outage, since it grows on probes that the server cannot read. It is also when RFC 9002 5.3 lets a client subtract the whole ACK delay.
Ours did not, and the new test showed its round trip stretched by the ACK, so it does now. In six runs of each behind the proxy, 16 of 125 phones
were timed out before, and 0 of 98 after.

Two others were not built. Repeating every ACK would stretch the round trip of each phone whose last ACK an outage took, which
[has cost connections before](endings.md). A lone ACK after an unanswered probe would spare those, but RFC 9000 13.2.1 allows only one for each packet.

### What the fix leaves, at `2753e05`

A proxy found each phone's Finished by its packet header, and cut that phone for 1, 2, 3 or 4 s. Each setting had one run with 96 phones at a time.
Phones that closed during the cut are left out. The last column is the time from the cut's end to a stream's next read or outcome, for the phones that had one.

| the cut | round trip | phones | lost | median and slowest |
|---|---|---|---|---|
| Both ways, from 4 ms after the Finished, at `3a0d046` (2 and 4 s) | loopback | 227 | **15** | 0.9 and 7.4 s |
| The same, with the fix | loopback | 510 | 0 | 0.7 and 3.9 s |
| The same (2 and 4 s) | 40 ms | 242 | 0 | 0.2 and 4.2 s |
| The Finished and one more datagram arrive | loopback | 509 | 0 | 0.8 and 2.0 s |
| Only towards the phone | loopback | 506 | 0 | 0.6 and 2.0 s |
| Only towards the server, after the Finished | loopback | 520 | 0 | 0.5 and 5.3 s |
| Only the Finished arrives | loopback | 485 | **27** | 0.7 and 7.8 s |
| The same (2 and 4 s) | 40 ms | 232 | **1** | 1.7 and 14.4 s |
| The Finished is cut too | loopback | 494 | **19** | 0.8 and 13.5 s |
| The same (1 and 2 s) | 40 ms | 263 | 0 | 1.1 and 4.7 s |
| The same (3 and 4 s) | 40 ms | 213 | **41** | 2.8 and 10.2 s |
| As the second row for 4 s, and for 1 s more 2.5 s later | loopback | 111 | **5** | 1.5 and 3.6 s |

The causes are read from sizes, times and code, since the proxy decrypts nothing.

- **With no 1-RTT packet, there is no ACK to repeat.** quinn's Finished had none beside it in 241 of 241 handshakes, and some of its later
  probes have none either. HANDSHAKE_DONE then ends its Handshake probes and leaves their back-off. `3a0d046` lost 4 of 117 and 3 of 127 in the same two ways.
- **A late Finished is also the server's first round trip.** After one of 2.5 s, its first probe came 7.6 s later, and it timed out after 22.8 s, not 12.
- **Only probes repeat the ACK, and each new packet puts the probe off.** A server that ticked every 200 ms sent only ticks from the cut's end until it timed out.
  The phone got them, but had a full window and no HANDSHAKE_DONE. `3a0d046` lost 4 such phones in the same run.
- **The 41 were never established at the server**, and 40 of them had no data to send. quinn's probes took turns between the Finished and a 1-RTT packet.

Two of these were then fixed. The same proxy, with old and new side by side:

| the cut | server | phones | lost |
|---|---|---|---|
| 4 s, and 1 s more | `2753e05` | 345 | 11 |
| | Every packet repeats the ACK until HANDSHAKE_DONE is acknowledged | 342 | 0 |
| The Finished too, for 2 to 4 s, with a round trip of 40 or 100 ms | The same | 430 | 31 |
| | A bare Handshake ACK that follows a gap is answered with an ACK and a PING | 434 | 24 |
| | And a 1-RTT packet with the server's ID proves the address (later runs) | 908 | 0 |

We had blamed quinn's back-off alone, and the first remedy hardly helped. The packet sizes showed why. The server probed at 1 and 3 s and never at 7 s:
it had used up its amplification limit, and quinn's two small 1-RTT probes did not pay for a padded Initial. Both remedies were kept, since the
first turns quinn's ACK of that probe into a new Finished. We feared that a Finished declared lost would be stuck behind quinn's full window.
Cuts of 0.9 and 2.8 s at three round trips lost no phone, and after 0.9 s at 40 ms the median wait fell from 1.8 to 0.2 s.

The case with no 1-RTT packet to acknowledge was left. Only a Handshake ACK would help, and repeating that needs keys that RFC 9001 4.9.2 has us drop.
quinn's own server drops them at the same moment. It mostly strikes on loopback, where the Handshake probe timeout is a tenth of the other.

The first proxy also shows flows that stay silent, or speak again after many seconds. In six runs, 710 were phones that had closed during the cut, 30 had sent no
1-RTT datagram, as after a bad handshake, and 11 were closed phones whose port a new one took. None was a phone that stayed.

The runs before:

| where | commit | background phones a server | connections | streams | read | result |
|---|---|---|---|---|---|---|
| `testbed/audit/run`, on 16 shared cores | `2753e05` | 3,000 | 10,103 | 13,102 | 993 MB | All 30 rules kept, with 2,038 deadlines and 948 ACKs judged. All 53 doctored records caught. |
| Peak load, on 16 shared cores | `2753e05` | 36,000 a gateway, 12,000 a recording server | 8,730 | 11,468 | 797 MB | All 30 rules kept, with 1,180 deadlines judged. Busy servers refused 260 of 6,136 good handshakes. |
| 8 machines | `2753e05` | 20,000 | 10,798 | 12,821 | 416 MB | All 28 rules kept that a lossy path allows. Of 6,968 good handshakes, 166 took over 0.9 s, and the slowest 3.1 s. |
| `testbed/audit/run`, on 16 shared cores | `3a0d046` | 3,000 | 10,110 | 13,092 | 970 MB | **`no hang` was broken by one phone**. The other 29 rules were kept, with 2,151 deadlines and 940 ACKs judged. All 53 doctored records caught. |
| Peak load, on 16 shared cores | `3a0d046` | 36,000 a gateway, 12,000 a recording server | 8,839 | 11,583 | 825 MB | All 30 rules kept, with 1,407 deadlines judged. Busy servers refused 203 of 6,151 good handshakes. |
| 8 machines | `470da7e` | 20,000 | 12,143 | 14,727 | 561 MB | All 28 rules kept that a lossy path allows. Of 7,857 good handshakes, 30 took over 0.9 s, and the slowest 1.1 s. |
| `testbed/audit/run`, on 16 shared cores | `470da7e` | 3,000 | 10,218 | 13,216 | 1,000 MB | All 30 rules kept, with 2,482 deadlines and 1,208 ACKs judged. All 52 doctored records caught. |
| Peak load, on 16 shared cores | `470da7e` | 36,000 a gateway, 12,000 a recording server | 8,462 | 11,150 | 807 MB | All 30 rules kept, with 1,367 deadlines judged. Busy servers refused 408 of 6,114 good handshakes. |

## The lost Finished, checked at `552c0cb`

The same proxy, with cuts of 1 to 4 s unless the row says otherwise.

| the cut | round trip | lost at `2753e05` | lost at `552c0cb` | median and slowest |
|---|---|---|---|---|
| Both ways, from 4 ms after the Finished | loopback | 0 of 510 | 0 of 520 | 0.4 and 2.1 s |
| The same (2 and 4 s) | 40 ms | 0 of 242 | 0 of 249 | 0.1 and 2.1 s |
| The Finished and one more datagram arrive | loopback | 0 of 509 | 0 of 500 | 0.7 and 2.1 s |
| Only towards the phone | loopback | 0 of 506 | 0 of 501 | 0.6 and 2.0 s |
| Only towards the server | loopback | 0 of 520 | **1** of 518 | 0.5 and 4.1 s |
| The same (2 and 4 s), old and new side by side | loopback | 0 of 219 | 0 of 224 | slowest 7.6 s |
| Only the Finished arrives | loopback | **27** of 485 | **43** of 476 | 0.8 and 7.5 s |
| The same, old and new side by side | loopback | **9** of 482 | **8** of 471 | slowest 16.1 s |
| The same (2 and 4 s) | 40 ms | **1** of 232 | **1** of 238 | 1.7 and 14.9 s |
| The Finished is cut too | loopback | **19** of 494 | **15** of 498 | 0.8 and 13.5 s |
| The same (1 and 2 s) | 40 ms | 0 of 263 | 0 of 264 | 1.1 and 4.6 s |
| The same (3 and 4 s) | 40 ms, and now 100 ms too | **41** of 213 | 0 of 333 | 1.8 and 9.4 s |
| 4 s, and 1 s more | loopback | **5** of 111 | 0 of 351 | 1.3 and 2.0 s |

So both cures hold. Losses with only the Finished let through vary fivefold between runs, and not between the two servers.

- **The repeated ACK can crowd out an unreliable datagram for ever.** The largest one leaves 3 bytes beside a 20-byte ID and 6 beside ours.
  The packet then holds only the ACK, which no window counts, and the next is planned at once. In a scripted test the server sent 8.4 million
  in one instant, and closed when its keys wore out. That took a 300 ms cut with our client, and no loss with 20-byte IDs. `37503a6` passes both tests.
  A repeat is now taken back whenever nothing else fits beside it. 600,000 seeds had missed the fault.
- **No way was found to prove an address without hearing from the server there.** Its ID has 72 random bits and goes only to that address.
  A handshake listens to no other, forwarding keeps the sender's address, and a Retry has an ID of its own. This was read from the code.
- **The phone that was lost to a cut towards the server** sent from three new ports, under new IDs, and heard nothing at any. The server went on
  sending to the first. The phone's first 1-RTT packets, which would carry its spare IDs, were all in the cut.

Two of the three records broke rules, and neither run was repeated.

- **`testbed/audit/run`: an ACK after 53 ms.** It was due after 25. The recording client, which made about 1,800 notes a second, made none from 26 to 52 ms, and had
  gaps of 22 and 26 ms on either side. Its server made none from 31 to 53 ms, and another lane's client none from 18 to 47 ms. The kernel counted no
  wait for a CPU. That fits stopped virtual CPUs, but the record does not show when the ACK left.
- **8 machines: 13 phones, all of `gateway-restarts`**, between 10 and 35 s. `good handshake` was broken 3 times in 6,483, `restart admission` 5 in 342, `progress` 4 times,
  and `owed reset` once in 736. The interfaces' counters show a loss between the two machines that began before the first fault. Why it began and ended is not known.
  The gateway sent no more than in the run before, and the recording server's lane lost 6 to 15% in the same spans. No single datagram can be traced.

| seconds | datagrams a second from the gateway | dropped at its interface | lost in all | the same three at `2753e05` |
|---|---|---|---|---|
| 4 to 9 | 106,000 | 5% | 33% | 150,000, 27%, 27% |
| 11 to 20 | 111,000 | 3% | 30% | 154,000, 11%, 12% |
| 22 to 33 | 99,000 | 1% | 44% | 147,000, 4%, 6% |
| 36 to 45 | 138,000 | 5% | 9% | 154,000, 9%, 10% |

These rows left the manual:

| rule | seen at | what happened |
|---|---|---|
| `true cause`, `progress` | `2753e05`, behind a proxy | **A cut of 1 to 4 s that takes all of a phone's first data can cost its connection.** With only the Finished let through, 28 of 717 phones were lost, and 12 others stalled for 5 to 14 s. With the Finished cut too, 19 of 494 were lost on loopback. The server has nothing to acknowledge, and quinn stays silent while its window is full. Where some data had reached the server, or only one direction was cut, none of 2,287 was lost, and one stalled for 5.3 s. |
| `true cause` | `2753e05`, behind a proxy | **41 of 213 phones were reset** after a cut of 3 or 4 s took their Finished, with a 40 ms round trip. In the two that were traced, quinn next repeated it after 12 s, and a server gives a handshake 10 s. Cuts of 1 or 2 s cost none of 263. |
| `true cause` | `2753e05`, behind a proxy | **5 of 111 phones were lost to two cuts**, of 4 s just after the handshake and of 1 s soon after. The server's ticks kept putting off its probe, so it repeated neither HANDSHAKE_DONE nor its ACK. |
| `good handshake` | `462b9e8`, 8 machines | **2 of 6,790 took 5.1 and 5.3 s**, and the rule allows 5. Their gateway's interface was dropping over a fifth of its packets. P4 does not cover a handshake whose own datagrams are lost, and nothing was changed. |

## A stall of the phones, checked at `cc59f5b`

That commit has the phones note their own stalls of over 10 ms. What they note during one, or within 2 ms of its end, is dated from its start.
Each record below was judged with and without that. The last three rows are `--quick` runs on 4 CPUs, with 100 background and 48 recording phones.

| runs | ACKs judged | dated anew | broken without | broken with |
|---|---|---|---|---|
| `testbed/audit/run`, peak load and two `--quick` | 1,300 | 7 | 0 | 0 |
| Three with 1 delayed ACK in 200 planted 30 ms late | 3,963 | 2 | 5 | 5 |
| One with a sound server, and the phones stopped for 30 ms twice a second | 1,062 | 20 | 1 | 1 |
| Two such, with stops of 60 ms | 5,576 | 133 | 200 | 109 |

- **The old rule does blame a sound server** for a stop of the phones. The new one cures under half of that, since the phones often need over 2 ms to catch up.
- **It is a loosening.** It can only turn a broken case into a kept one, and still counts that case as judged. With every answer moved to 1 ms past the limit,
  8 of 1,122 passed. In the first row's runs it also dated 13 of 2,629 ticks anew.
- **A noted stall need not be one.** In `testbed/audit/run` they covered 4% of the time, and in 119 of the 580 the phones read a datagram well inside the stall.
- **Lateness alone does not earn it.** None of the 5 planted ACKs was near a stall. A server that keeps the phones busy might, which was not tried.
- **The naps cost no cases that we could see.** Side by side, twice, the new phones had 768 ACKs and 1,064 ticks judged, and the old 702 and 1,153.
- Eight runs on 2 CPUs each judged no ACK at all, and are left out.

So it was removed. Both records above pass without it. The silent phones now note the kernel's time of arrival for each datagram, which needs no excuse.

The repeated ACK that gives way (`b63adec`) was read for other packets that make no progress, and none was found. A repeat has no news, so writing it changes no state.

These runs left the manual:

| where | commit | background phones a server | connections | streams | read | result |
|---|---|---|---|---|---|---|
| `testbed/audit/run`, on 16 shared cores | `552c0cb` | 3,000 | 9,965 | 12,955 | 943 MB | **`prompt ACK` was broken by 1 of 879 ACKs.** The other 29 rules were kept, with 2,090 deadlines judged. All 53 doctored records caught. |
| Peak load, on 16 shared cores | `552c0cb` | 36,000 a gateway, 12,000 a recording server | 8,007 | 10,604 | 738 MB | All 30 rules kept, with 836 deadlines judged. Busy servers refused 525 of 6,117 good handshakes. |
| 8 machines | `552c0cb` | 20,000 | 10,090 | 11,898 | 384 MB | **13 phones of one gateway broke 4 rules about time**, while its network lost 30 to 44%. The other 24 rules that a lossy path allows were kept, and no byte was wrong. Of 6,483 good handshakes, 195 took over 0.9 s. |

## Planted bugs

Five of the simulator's patches were each given one `--quick` run with 96 phones.

| patch | result |
|---|---|
| `empty-send-wedges-stream` | Caught by `no repairs`, `outcome` and `no hang`. |
| `reset-in-mid-move` | Caught by `true reset`, 15 times. |
| `failed-handshake-stops-listener` | Missed, since no handshake failed in the server's TLS. Phones that accept no usable signature were added, and `listener` then caught it. |
| `token-under-wrong-key` | Missed. Probably no such ID was in use at the one kill. |
| `close-claims-delivery` | Missed. Probably no recorded close had bytes still undelivered. |

The last two [are caught now](bugs/K102-checks-that-missed-their-faults.md).

## The detour and the longer probation, at `470da7e`

- **A detour validates no wrong address.** In seeds 83,000,000 to 83,099,999 a server matched every answer to a challenge of the
  same route, and neither list passed 8. A first, wider assertion failed on clients, whose own address `imitate_nat` changes in
  mid-validation. Without the fix, its test and seed 70101675 both fail. Without the check of the route, its test fails.
- **The bound on challenges that are set aside had no test.** With that line removed, all of `moorline-core`'s tests passed. It has one now.
- **The simulator thins ACKs more often than before.** Of seeds 0 to 9,999, 3,115 did so with a probation of 48 packets, 2,166
  with 192, and 4,285 once a third of the seeds had busy hosts. Probation ended on a path of 8 ms or more 6,142 times at first, and
  11,611 times now. All 26 of its planted bugs are caught, the rarest after 3,213 seeds.
- **Seven scripted tests no longer reach thinned ACKs**: three in `deaf_peers`, two in `lost_responses` and two in `wakeups`.
  They still pass with a probation of 48. The one of a blocked writer now also runs between busy ends, which thin.

## After the new event loop, scheduler, groups and drain

The recording server no longer built, since the example that it borrows had lost a file. Three rules were added: `overload bound`,
`prompt return` and `drain answers`. The harness got `--workload`, because Harbor's own load no longer overloads a server.
All runs shared 32 cores with compilers and simulators, at the load average given. None was repeated to make it pass.

| run | commit | host load | result |
|---|---|---|---|
| `--quick --phones 100 --recorded 48` | `a8e3ccd` | 35 | All kept. The first doctoring for `prompt return` delayed an outage that the rule does not judge, and was mended. |
| Full | `a8e3ccd` | 60 to 190 | **quinn panicked** in one lane's phones, which broke 4 rules there. The other three lanes kept all. |
| Full | `b46dbd9` | 120 | All kept, with no deadline or ACK judged. |
| 8,000 in loud rooms, 1 worker | `b46dbd9` | 80 to 110 | **`deadline` 4 of 677, `progress` 2, `drain` 1, `drain answers` 1 of 6, and 107 stopped room streams.** One worker also forces no moves. |
| 20,000 | `b46dbd9` | 50 to 80 | **`overload bound` 1, `drain answers` 1 of 19.** |
| Full | `370c0f1` | 25 to 45 | All 33 kept. |
| 12,000 in loud rooms | `370c0f1` | 40 to 55 | **`deadline` 23 of 262, `overload bound` 2, `prompt return` 1 of 83, `drain answers` 1 of 13, and 1 stopped room stream.** |
| 20,000 | `370c0f1` | 40 to 55 | **`deadline` 14 of 448, and `overload bound` 1.** |
| 12,000 in loud rooms, after the drain's two faults were mended | `afb5c2f` | 30 to 45 | **`overload bound` 4, `progress` 1 at 5.4 s, and `prompt return` 1 of 86.** Every rule on drains was kept, and no stream was stopped. |

No run had a wrong byte or a false confirmation.

- **quinn's panic.** A reset arrived, and 3 ms later the phone rebound, before quinn's starved task had seen either. It then gave a new
  reset token to an endpoint that had forgotten the connection (quinn-proto 0.11.19, `endpoint.rs:117`).
- **A drain cuts requests short before its deadline.** A connection's patience is seven eighths of the deadline less the time over which
  the closes are spread. With 22,000 phones and 4 s that is 0.5 s, and a moving download was closed after 2.07 s.
- **Stopped room streams** came about a second into a drain. By reading, they are the STOP_SENDING with which a close that has lasted
  500 ms refuses new data. `moorline phones` counts that as a fault. Drains of 2,000 and 7,000 loud phones by themselves did not show it.
- **A small echo starves beside a bulk one.** After a cut, a heavy connection of the handles delivered 2.8 KB of its bulk stream every
  second, and nothing of the other for 5 to 8 s, when the next cut began. In one case the server's send had accepted the bytes.
- **Late ticks** were on phones with 2 or 3 ticks a second and nothing else, most of which had connected just after a restart. No thread
  waited for a CPU. In the one that was traced, the light queue's delay was 1 to 2 ms, so the phone was probably not served as light.
- **`progress`** was broken by a phone that changed port every second, and got nothing for 10 s across a cut of 2 s. Each step of a change took
  a turn of about a second, and the gateway lacked a CPU in 169 of 200 samples.
- **`drain`**: a phone changed port twice in silence, missed the close at the deadline, and got a true reset.
- **The first `overload bound` was wrong.** It dated a wait from its working time, and so missed changes of port early in it. That blamed 3
  waits in the run with 1 worker. It now looks over the whole wait, and the later misses stand.

Our own phones were played through a kill and a pause of 15 s. Nothing was wrong, stalled or hung in any run.

| load | commit | host load | longest wait, pause included |
|---|---|---|---|
| 20,000 of Harbor, 2 workers | `a8e3ccd` | 60 to 145 | 19.3 s, with the phones' own sends up to 0.9 s late |
| The same | `b46dbd9` | 30 to 50 | 16.5 s |
| 3,000 players beside a loud room of 3,000, 1 worker | `b46dbd9` | 75 to 115 | 18.2 s, with 38 members reset for falling behind, and the phones' sockets overflowing |
| The same | `370c0f1` | 45 | 16.4 s |

The fleet lab's `kill` held with `--xdp` and with `--stock` at `b46dbd9`, and `deploy` at `370c0f1`, each with 4,000 phones.

## After a heavy connection's streams began to share its turns

One run each at `735aa20`, which has that fix (`7ce81bb`) and the pacer's. Other tests shared the 32 cores.

| run | host load | connections | result |
|---|---|---|---|
| 12,000 in loud rooms | 6 to 47 | 7,424 | **`deadline` 60 of 1,269.** `prompt ACK` was not judged. The rest were kept, `overload bound` in 70,947 waits and `prompt return` in 89. |
| Full | 35 to 73 | 10,023 | All 33 kept, with 703 deadlines and 160 ACKs judged. |

The late ticks took up to 595 ms, on 27 connections, and all were among a stream's first 24. The handles had 57 and the gateway 3.
They were not traced. The host was quieter than in the run that starved a stream, so the two do not compare exactly.

A review of the fix used a copy of `tests/load/siblings.rs` that times each stream's longest wait, to 50 ms, over 12 s:

| times capacity | no cut | after a cut of 2 s |
|---|---|---|
| 4 | 1.95 s | 2.65 s |
| 6.4 | 4.15 s | 6.3 s |

- **The test with a cut was lowered from 6.4 to 4 times capacity after it failed.** P5 gives its 3 s only for four times, and it holds
  there. But the new test is less strict than the one that failed, and the wait that it found is unexplained.
- **Both tests are looser than P5.** They ask for progress in each of four fixed periods of 3 s, so a wait of nearly 6 s can pass.
  The one without a cut passes with its 4.15 s. They should bound the longest wait.
- **Shared turns have no ceiling for the connection.** `shared_out` adds all unsent bytes to the ceiling at every send, and counts only the
  streams that were owed something as the turn began. A handler that then sent on 40 new streams had 24,375 bytes accepted on each,
  975,000 in all. With one busy stream in place of two it had 48,750. What remains is half a turn for each stream, and the peer's credit.
  By reading, the sender's part of the memory budget is passed over too. P1 under overload, the architecture's third rule and its
  "only what leaves in one turn", and the even shares in `docs/limits.md` do not hold then. Nor does `docs/library.md` say that shares ignore priority.

## What left the manual

The results of release 0.1.0:

Single runs on AMD EPYC virtual machines. The figures count only the recording phones, over all servers.

| where | commit | background phones a server | connections | streams | read | result |
|---|---|---|---|---|---|---|
| `testbed/audit/run`, on 16 shared cores | `cc59f5b` | 3,000 | 9,753 | 12,774 | 908 MB | All 30 rules kept. All 53 doctored records caught. Threads often waited for a CPU, so only 956 deadlines and 354 ACKs were judged. |
| Peak load, on 16 shared cores | `cc59f5b` | 36,000 a gateway, 12,000 a recording server | 7,966 | 10,607 | 728 MB | All 30 rules kept, with 609 deadlines and 178 ACKs judged. Busy servers refused 697 of 6,154 good handshakes. |
| 8 machines | `cc59f5b` | 20,000 | 10,168 | 12,133 | 416 MB | All 28 rules kept that a lossy path allows. Of 6,515 good handshakes, 110 took over 0.9 s, and the slowest 3.2 s. |

The peak run gives each server 2 workers: `python3 -m harness both record --lane LANE --phones N` for all four lanes at once,
with `--threads 4` for a gateway.

The 8 machines had 8 cores each, and each server had 4 workers and 160 recording phones. The round trip was 40 ms with
5 ms of jitter, 1% loss, 0.5% reordering and 0.2% duplication, and the MTU was 1,500 bytes. `deadline` and `prompt ACK` are
not judged on such a path. The network could not carry 20,000 phones' bursts: the servers' interfaces dropped up to 39% in a
second. The machines' tunnels share their cores, and their speed varies between runs.

| rule | seen at | what happened |
|---|---|---|
| `good handshake`, `restart admission`, `progress`, `owed reset` | `552c0cb`, 8 machines | **7 good handshakes took 5.1 to 7.1 s and one timed out, 4 streams stalled for 5.3 to 7.6 s, and a reset came 8.4 s after a restart.** For half a minute, 30 to 44% of their gateway's datagrams never reached the phones' machine. The rules make no allowance for that, and P4 does not cover a handshake whose own datagrams are lost. |
| `prompt ACK` | `552c0cb`, `testbed/audit/run` | **An ACK came after 53 ms**, and the rule allows 50. The phones' whole process noted nothing for the 26 ms before it, and an unrelated process fell silent too. The host had probably stopped their CPUs, which the record cannot prove. Arrivals are now timed by the kernel, so a stop of the phones alone no longer counts. |
| `true cause`, `progress` | `552c0cb`, behind a proxy | **A cut of 1 to 4 s that takes all of a phone's first data can cost its connection.** With only the Finished let through, 51 of 947 phones were lost on loopback, and 1 of 238 with a 40 ms round trip. 23 others stalled for 5 to 16 s. With the Finished cut too, 15 of 498 were lost on loopback, and none of 597 at 40 or 100 ms. 8 stalled for 5 to 14 s. The server has nothing to acknowledge, and quinn stays silent while its window is full. |
| `true cause`, `progress` | `552c0cb`, behind a proxy | **1 of 2,512 phones was lost**, and 2 stalled for up to 7.6 s, where some data had reached the server or only one direction was cut. The lost one changed its port and ID together, and was never answered there. The cut had probably taken its spare IDs, so that the server had none to follow it with. |
| `progress` | `b7ca05e`, peak load | **2 streams stalled for 5 and 6 s**, on cores that compilers also used, while a third of the arriving datagrams were dropped. Shedding was changed for one of them, but the runs since that change had freer cores. |
| `true cause` | `462b9e8`, 8 machines | **A phone timed out** after its Finished waited out a 2 s pause, which the server took for its first round trip. The next flight was lost, and the probe timeout was about 7 s. A server now leaves out a pause that makes it miss a timer by 250 ms. A Finished that the network holds for 2 s has the same effect still: behind a proxy that did so, and then dropped 0.6 s of answers and cut the path for 2 s, the first byte took 12.9 s. |

Where the promises that a record cannot show were tested then. A name is the start of a test's.

| promise | where it is tested |
|---|---|
| P1's deadline on paths with delay and loss; P3 for single packets; forged resets; needless resends; leaks | [The simulator](../crates/moorline-sim/README.md) |
| P5 under floods and surges | [Load testing](../crates/moorline-cli/LOAD-TESTING.md), `three_times_too_many_handshakes` |
| Shedding spares quiet and moving phones, and ends with the overload | `a_worker_that_sheds_all_it_may`, `shedding_grows_while`, `a_client_whose_acks_keep_coming` |
| Posts wait 40 ms at most, and hold up no send | `posts_on_a_worker_that_is_behind`, `accepted_bytes_do_not_wait_with_a_post` |
| Workers send for each other, once and in order, and connections move for load | `every_datagram_leaves_once_and_in_order`, `busy_connections_leave_a_partition` |
| Fewer ACKs on a clean path, early repeats, and longer batches only for handshakes | `a_clean_path_is_asked_for_few_acks`, `a_busy_partition_asks`, `a_lone_message_that_is_lost`, `the_pause_is_long_only` |
| Fewer ACKs only after 192 clean packets, or sooner on a short path or a busy worker | `only_a_busy_partition_or_a_short_path`, `a_new_path_is_on_probation` |
| Handshakes gather only on a busy worker and until a lull, and a burst never gives way to posts | `only_a_busy_worker_gathers`, `a_lull_ends_the_gathering`, `a_burst_of_incoming_connections` |
| How long incoming connections wait, and what a repeat costs them | `incoming_connections_may_wait_longer_only`, `incoming_connections_give_way_only`, `a_waiting_incoming_connection_that_repeats`, `one_caller_cannot_fill`, `an_incoming_connection_whose_turn_comes_too_late` |
| A restart in mid-handshake is a reset too | `a_client_whose_server_restarted_before_confirming` |
| What the memory budget counts | `the_budget_counts_the_memory`, `charges_keep_incoming_connections_out`, `unread_bytes_of_an_ended_connection`, `a_backlog_takes_memory_once`, `posts_to_a_stalled_worker`, `phones_that_leave_long_messages_unfinished` |
| Peers that hold memory up cannot have incoming connections refused, and others are spared | `deaf_peers` |
| Either end with no unused ID, and connections that may not move | `linkability`, `scarce_ids`, `rebinding` |
| P2's bounds on a timeout at a client, and the NO_ERROR close | `lost_peers` |
| A drain's deadline in mid-handshake, and a second SIGTERM | `drains`, `a_second_sigterm_ends_a_drain` |
| 1,000 resets a second for each address | `an_address_draws_a_thousand_resets` |
| ACKs are repeated in probes and on a new path, and IDs withheld until it answers | `probes_repeat_an_ack`, `every_packet_repeats_the_ack`, `every_packet_to_an_address_that_has_not_answered`, `a_server_gives_no_ids` |
| A lost Finished is asked for again, and only the server's own ID proves an address | `lost_finished` |
| A pause stretches no round trip, at either end | `a_worker_that_was_stalled`, `a_pause_that_holds_up_the_finished` |
| Idle streams are compacted, and go on where they were | `a_compacted_stream` |
| A challenge outlasts a detour, and validates only its own address | `an_answer_that_a_detour_overtakes`, `only_the_newest_challenges` |
| Lost answers to path challenges, and floods of datagrams | `lost_responses`, `datagram_floods` |
| A disk that hangs, or a log that nobody reads, stalls no phone | `a_disk_that_hangs`, `a_log_that_nobody_reads` |
| A panic in the transport is a close, and portable sockets set DF | `a_panic_in_the_transport`, `both_back_ends_forbid_fragmentation` |
| Forwarding, preferred addresses, and no reset for a sibling's connection | [The fleet lab](../testbed/fleet_lab/README.md), `a_handshake_that_a_rehash_splits`, `a_sibling_with_the_same_secret` |
| The [limits](../docs/limits.md) on what a peer can make us hold | `each_documented_bound_is_exact`, and the rest of `cargo test -p moorline-core` |
| Cancel-safety, `post` and its overflow, datagrams, resumption, certificates, slow hooks, socket errors, corrupt hints, the address lock, and Moorline as the client | `cargo test -p moorline` |
| Refused reloads, private key files, one-line errors, and slow room members | `cargo test -p moorline-cli` |
| Working with other stacks | [Interoperability](../testbed/interop/RESULTS.md) |

## Three stacks, AF_XDP and take-overs

**Problem.** Every recording phone was quinn, which hid our own client's faults, and nothing judged a take-over from outside.

What was promised, and what the audit judged:

| promise | before | now |
|---|---|---|
| P1 to P5, drains and restart hints | On quinn and sockets | Also on our client and s2n-quic, and by AF_XDP |
| A client's confirmed `close`, cancelled calls and dropped handles | No | `true close`, and all the rules on streams |
| A take-over ends nothing, loses nothing and is at most 150 ms late | No | `take-over survival` and `delay`, and all the rules on streams |
| One owner, and somebody serves, whichever process is killed or paused | No | `take-over owner` and `serves`, `owed reset` and `no hang` |
| The same on the async handles | No | The recording server saves its progress at every `await` |
| No packet number twice, single packets, forged resets | No | No: they need the keys, so the simulator judges them |
| Failover in 3 s, balancers, datagrams, the memory budget, delay beside heavy neighbours, mass changes of network, roll-backs | No | No |

### Choices

- **A blow is timed by the successor's log.** The first version drew a moment from the whole life of both processes. The commit
  comes after 0.1 s and the old process stays for another second, so 11 of 12 blows fell after it. They now fall in the time that a clean successor
  takes to listen, most often near its end. A freeze is a twentieth of that with 3,000 phones, so few blows land in one.
- **The phones decide whether a killed predecessor had committed.** If one tick stream outlives it, no connection may end. If none
  does, all are owed a reset. That tests the single commit without trusting a log.
- **A tick is timed from its place in the schedule**, since one that waited out a freeze is stamped after it.
- **Waits for a CPU are subtracted from a delay.** `deadline` is waived by any wait of 10 ms, which would have waived most take-overs.
  The checker also prints the delays with nothing subtracted.
- **`--quick` has no take-over.** A freeze that stalls for 100 ms is abandoned, so the verdict would depend on the machine's speed.
  It also keeps to quinn, since s2n-quic takes minutes to build.
- **AF_XDP needs root.** In a user namespace the servers' rings passed the 8 MiB of locked memory that one user had.

### What it found

| at | fault | after |
|---|---|---|
| `dd74187` | **s2n-quic phones closed live connections**, 2 of about 12,000, with CONNECTION_ID_LIMIT_ERROR. s2n-quic allows 6 unacknowledged retirements. In qlogs of 761 connections, 101 were sent new IDs with no ACK of the 3 that they had just retired. The close itself was not traced. | `0a8b889` and `3a0e04b` send the ACK with the IDs. |
| `5630207` | **Take-overs of 50,000 phones collapsed.** 30 freezes were abandoned, and one committed at full load. Each attempt put work up to 1.3 s behind, and the background's phones had 16,267 refusals, the ramp's included. One successor gave up, and one had not finished in 30 s. No connection ended. The host's load was 114. | At `733f34b`, with a host load of 30, none of 34 was abandoned and nobody refused. 438 of 56,258 delays passed 150 ms, and the worst took 292. |
| `69d80bb` | **A take-over lost confirmed bytes on the async handles.** A phone was told of delivery and closed. The server's task was paused for good before it read the stream's end, and the successor was not given the ended connection. That struck 237 of 14,330 confirmations in 55 take-overs. 28 streams and 16 connections had no outcome. | `79b19aa` carries whatever the application holds. None in 77 take-overs at `6a201c0`. |

### Where the audit was changed

Each was traced in a record first. None had judged quinn's phones outside a take-over.

| complaint | cause | change |
|---|---|---|
| Confirmed bytes were not read by s2n-quic | It drops unread bytes when its connection ends. | Its reads that end so are not judged by `true confirmation`. |
| Our client ended with NO_VIABLE_PATH | It kept changing port after its server was lost, and ran out of IDs, as documented. | That needs the same cause as a timeout. |
| A stop had the code of a reset | A dropped handle has one code for both halves. | Our client's stops may have either. |
| A successor heard of an end again, and got `NotOpen` from `delivered` | Both are documented. | The same end in a later process counts once. `NotOpen` needs a predecessor's `finish`. |
| A connection ended in a take-over with code 7 | The recording server had been asked to close it. | The server's own noted close is a cause. |
| Handshakes were refused in a take-over | They had been refused before it began. | Only what is still awaited then is timed. |

### The whole check, at `1be2295`

One run each, in the `quick` profile, with other work on the host. Phones are for each server, and recording ones for each stack.

| run | cores | phones | recording | connections | result |
|---|---|---|---|---|---|
| All eight servers | 18, shared | 3,000 | 96 | 36,909 | Starved: threads waited 0.2 s for a CPU in most samples. **`progress` 74, `overload bound` 201, `take-over delay` 8,842, `take-over serves` 4, `drain` 2, `no hang` 1, `restart hints` 1, `true error` 1, and one lost connection**, which broke `true cause` and `take-over survival`. |
| `restarts`, `outages` | 18 | 3,000 | 48 | 14,944 | **`true error` 1 of 18,885.** |
| `deploys`, `mishaps` | 14 | 2,000 | 32 | 15,969 | All kept, in 156 take-overs. 42 were struck, and 10 became crashes. |
| Five servers by AF_XDP, each alone | 6 or 7 | 1,000 to 3,000 | 48 | 24,851 | All kept, in 131 take-overs, with 2,106 deadlines and 507 ACKs judged. |
| `gateway-deploys`, 4 workers | 14 | 50,000 | 48 | 4,126 | **`take-over delay` 7 of 58,843.** 31 take-overs met the load, and none was abandoned. The longest freeze was 147 ms. 54 background phones were refused, in the ramp or later. |
| `gateway-mishaps`, 4 workers | 14 | 40,000 | 48 | 3,912 | **`take-over delay` 6 of 9,678.** The handshakes among them came 4 s after a crash, and some had begun before the take-over. |
| Loud rooms, three stacks | 32, shared | 12,000 | 48 | 12,870 | All kept, but only one deadline was judged. With waits for a CPU, 124 of 4,190 lone ticks passed 60 ms. |
| Loud rooms, quinn alone | 32, shared | 12,000 | 96 | 7,901 | **`deadline` 98 of 913**, against 60 of 1,269 at `735aa20`. The worst took 1,006 ms. They were not traced. |

The runs of fewer servers were made after the first had starved, and do not replace it. The default was left as it is.

- **No s2n-quic phone closed for too many retirements**, in 55,000 dials.
- **The lost connection** was on our client. It got nothing for 9 s while the starved server was taken over again and again. It kept changing port, and ended with NO_VIABLE_PATH.
- **Both false codes followed a graceful close by our client that an outage held for 2 s.** Once the server saw a stop with the phone's code for dropped
  handles. Once the gateway answered with its code 0, and the close still reported delivery. The cause is inferred: a close that has lasted 500 ms
  stops its streams. The manual does not say so, and the rule was left.
- **Three stacks waive most deadlines.** The phones' process then has many more threads, and a wait of any one counts. Use `--stacks quinn` for those.
- **A server takes AF_XDP queues on four wires**, so eight in one namespace did not start. `--xdp` now plays one.
- Runs of one server cannot try every doctoring. Three went uncaught there: a stall in `outages`, which has no calm 8 s, a room message on the
  recording server, which has no rooms, and one more late message on that server. The starved run also missed one of the five for `take-over delay`. Those two were not traced.
  The second and third rows together caught every one.

### On separate machines

Copy the prepared directory to each machine. Their clocks must agree within 0.25 s. A cut adds an nftables table on the server's.

```sh
testbed/audit/build && export PYTHONPATH=testbed/audit PATH="$PWD/target/quick:$PATH"
python3 -m harness prepare record
python3 -m harness servers record --lane gateway-restarts --host 10.0.0.1 --start UNIX_TIME
python3 -m harness clients record --lane gateway-restarts --host 10.0.0.1 --start UNIX_TIME --lossy
python3 -m checker record    # once the directories are merged
```

## The runs up to 0.1.0

One run each, in the `quick` profile, on a shared 32-core AMD EPYC virtual machine, and with a build before 0.1.0 unless a row says otherwise. Of 121,000 connections,
none read a wrong byte or had a false confirmation or reset. All 494 take-overs left one owner, or a crash that was told.

| Run | Broken |
|---|---|
| `restarts` and `outages` | **One stream failed with a code that nobody gave.** Its cause is fixed, and [later, smaller runs](bugs/K104-K106-K111-excuses.md#true-error-at-default-load) broke nothing. |
| `deploys` and `mishaps`, 2,000 phones | Nothing. The gateway's worst delay was 81 ms, and the handles' 189 ms with waits for a CPU. |
| Each plan by AF_XDP | Nothing |
| `deploys`, 50,000 phones, 4 workers | **7 of 58,843 delays.** With waits for a CPU, 131 passed 150 ms, and the worst took 226. |
| `mishaps`, 40,000 phones | **6 of 9,678 delays**, up to 0.9 s |
| 12,000 phones in loud rooms, twice | **98 of 913 lone ticks** |
| All nine servers on 32 cores, with 0.1.0 | Nothing, in 90,000 further connections and 149 further take-overs. Two rules need spare CPU, and were [judged apart](checks-after-the-fixes.md). On 16 shared cores, an earlier commit broke **three rules** on delay and timing. |
| All eight servers on 18 cores, starved of CPU | **Ten rules.** 74 waits passed 5 s, and one connection was lost. |
