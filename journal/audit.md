# The audit: judging a record

**Problem.** The simulator and `moorline phones` are built on the transport, so both ends could share a mistake.
The audit has another stack for its phones, and a checker that only reads files. [docs/audit.md](../docs/audit.md) has the rules.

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

## What is still open

At 20,000 phones a server on separate machines, no run has kept every rule. `good handshake` was broken 1, 4 and 2 times in
three runs of earlier code. The last two commits had one run each, with the same rules, load and network settings.

| | `c68162c` | `d8cef82` |
|---|---|---|
| Connections, streams and bytes read | 10,872, 13,156 and 455 MB | 11,505, 14,006 and 516 MB |
| Wrong bytes | 0 | 0 |
| `restart admission` | **1 of 462.** A handshake began 0.1 s after a restart, and had not finished at the next kill, 10 s later. | 0 of 435 |
| `true cause` | **3** timeouts after a pause and a cut | **1** close in a drain |
| `no hang` | **1** of those phones, told 17.0 s after the server | **1** server, told 18.0 s after the phone |
| `progress` | **1** of those phones | 0 |
| `drain` | 0 of 554 | **1 of 536**, the same close |
| Finished handshakes that met no fault, and those over 0.9 s and over 2 s | 9,979, 176 and 14 | 10,572, 136 and 4 |
| Most that a server's interface dropped in a second | 35% | 37% |
| The same for the gateway that restarts | 20% | 11% |

- **A drain can close a handshake without code 0.** The phone dialled 31 ms before SIGTERM, was established 18 ms after it,
  and got `APPLICATION_ERROR` 7 ms later. With 20 ms each way, the server closed before the phone's Finished arrived, and RFC 9000
  10.2.3 hides the application's code in handshake packets. The phone is told at once, but the manual promised code 0, and now states this exception. Letting such
  a handshake finish before closing it should cure this, and has not been tried.
- **A server can take longer to notice a lost phone than `no hang` allows.** The phone's close was presumably lost. The server's
  keep-alive is half as long again as a client's would be, here 6 s, and restarts the 12 s idle timer (RFC 9000 10.1). It timed out
  18.00 s after the last ACK. The rule allows 12 s, the phone's 3 s and 2 s to spare. Either the server must give up sooner,
  or the rule must count the server's keep-alive. Neither was changed.
- **The cure for lost first flights is likely, but not proved.** At `c68162c` a flight got only four chances, at 0, 1, 3 and 7 s.
  With 30% of the gateway's datagrams dropped on loopback, 3,672, 1,422, 334 and 111 handshakes ended near those times, and 51
  never did. `d8cef82` repeats the flight when a client probes for it (RFC 9002 6.2.3). The failure did not recur and fewer
  handshakes were slow. But it had been 1 in 462, and the gateway that had it lost fewer packets this time.
- **A pause stretches quinn's round trip**, here to 0.9 s. With its flight lost, the phone then sent nothing for 4.6 s,
  although it changed port five times, and its two probes fell in the two cuts. It seems not to acknowledge while its
  window is full. The checker assumes that a phone recovers from a pause within 2.5 s. This fits the three timeouts at
  `c68162c`. They did not recur at `d8cef82`, but nothing was changed for them.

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

The 5 s for a good handshake was left as it is, although it fails when the test network drops a fifth of the packets.

## Planted bugs

Five of the simulator's patches were each given one `--quick` run with 96 phones.

| patch | result |
|---|---|
| `empty-send-wedges-stream` | Caught by `no repairs`, `outcome` and `no hang`. |
| `reset-in-mid-move` | Caught by `true reset`, 15 times. |
| `failed-handshake-stops-listener` | Missed, since no handshake failed in the server's TLS. Phones that accept no usable signature were added, and `listener` then caught it. |
| `token-under-wrong-key` | Missed. Probably no such ID was in use at the one kill. |
| `close-claims-delivery` | Missed. Probably no recorded close had bytes still undelivered. |
