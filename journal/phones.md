# Simulated phones

## The problem

The referee, a load generator on quinn-proto, holds 220,000 phones in 48 KB each, plays against one gateway, and is
not part of the product. We need 500,000 phones and more, many gateways at once, and a program that users have.

Its workload format, checkers and verdict were kept, so that results compare. What drives them is new.

## Choices

**A phone is a `Handler` with its own schedule.** It keeps the next send time of each stream and sets one timer.
There is no central queue of sends to keep in step with connections, and the public API gets a demanding user.
50,000 `harbor` phones cost 3.3 cores, and 500,000 quiet ones 3.1 cores and 7 KB each.

**The director is the worker's `Link`.** Something must dial, churn and inject junk on a schedule. A `Link` is called
on the worker's thread every turn and can send raw datagrams, so it does that too. Separate threads were not built:
a dial makes a key pair on the caller's thread, so a flood would need as many again as there are workers.

**Vanishing and abandoning are marked by source address.** The API has no "say nothing more", and should not. A phone
moves to the address 0.0.0.1 and aborts, and the link drops what comes from there.

**Phones judge themselves.** In the drain each phone looks at its own debts and lowers a counter when it is paid or
its deadline has come. The referee's repeated survey of all phones would need a message to each, each time.

**Timers are set a tick early.** The first version sent when the transport's timer fired, up to 1 ms late, and
charged that to the gateway. Now a phone sends whatever is due within 1 ms, and stamps a message that leaves early
with the real time (13d2ade). The later run also had pinned threads, and 6 of them in place of 8.

| `harbor`, 50,000 phones | send lag p50 | p99 | delay p50 |
|---|---|---|---|
| timer at the due time | 1.08 ms | 2.39 ms, not valid | 2.6 ms |
| a tick early | 0.38 ms | 1.41 ms | 2.1 ms |

**An overloaded generator does not change the exit status.** The referee exits with 3 then. Tests and the demo run on
busy two-core machines, where lag says nothing against the promises, so it only clears `valid`. A fault stays a fault
even then: with five runnable threads a core, the demo once reported "accepting stopped for 2.2 s".

## What the runs found

- **A rebinding during a path validation killed the connection.** One phone in a few thousand timed out. The
  gateway's qlog showed it retiring an ID and going deaf just after a PATH_RESPONSE: the validation still named the
  old address, and its success moved the phone back there. The failure went with 775c127. Our first guess, from runs
  with a 3 s drain, was a lost room message. Those stalls did not appear with the default drain.
- **Phones that never read kept everybody else out.** They held the gateway between three quarters of its budget and
  all of it, where it refused newcomers and freed nothing: 33 s without a handshake, 17,705 refusals, 1,820 MiB
  resident. Lowering the ceiling for all would also reset honest bulk transfers. So past five eighths, only peers
  that have given a stream no credit for a second lose their largest streams (6aadef5): no refusals, 1,269 MiB.
- **Ramps were slow, and we suspected admission control.** A profile showed a third of all CPU in P-384 arithmetic:
  that is rcgen's default, and `moorline cert` used it (a31edd2). `harbor`'s ramp fell from 24 s to 6.5 s.
- **The first run of 40 gateways failed**, with 30 ticks over 10 s late, while the phones' own sockets lost 144,000
  packets. It had P-384 certificates and 6 unpinned threads on a saturated machine. With P-256 and 8 pinned threads
  (a76d1a4) they lost none, and nothing stalled. The three causes were not told apart.
- **Overload is hard to size.** A gateway that falls behind gets more messages in each packet, so it delivered
  177,000 a second when just full and 340,000 at twice that load. At four times, 11 tick streams were silent for over
  10 s. The likely cause is probe timeouts that double while the socket drops half of all packets. That is open: a cap
  on them would depart from RFC 9002 6.2.1.
