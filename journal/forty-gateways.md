# Forty gateways on separate machines

## The problem

Everything else runs on loopback, with one clock and no real link. Harbor's fleet had never run at its own size.
[The fleet test](../docs/fleet-test.md) has the figures. This is how its shape was chosen.

## Which message rate

The machines were virtual, and joined by a user-space tunnel with one thread on each. I expected it to carry some
25,000 packets a second, and began at a tenth of `harbor.toml`'s rate. That guess was low by a factor of seven.

| rate | vCPUs, workers | gateway and tunnel, in cores | outcome at 50,000 phones |
|---|---|---|---|
| a tenth | 4, 2 | 0.7 and 0.4 | p99 5.2 ms, nothing lost |
| a quarter | 8, 2 | 1.0 and 0.5 | p99 6.3 ms, nothing lost |
| all | 4, 3 | 1.8 and 0.8 | 19% of the gateway's packets lost. Stopped after 100 s, still in the ramp. |
| all | 8, 4 | 2.0 and 0.9 | 14% lost. Stopped after 100 s, with no verdict. |
| all, with no time limit | 8, 4 | | 12% lost, a ramp of 90 s, p50 662 ms, 29 ticks over 10 s late |

At the full rate the tunnel's thread on the phones' machine was at 97% or more, and its queue dropped packets. More
cores did not help. A quarter leaves the tunnel room for a slow machine and for a rush of reconnections. A half was not
tried then. With the machine's other work a quarter takes 1.7 cores, so 4 vCPUs were chosen, and 2 were not tried.

The 29 late ticks are a broken promise by the phones' rule, which takes a path as clean unless the workload says
otherwise. The one example kept was silent for 26 s. Probes that back off from a round trip of a second or more would
explain it, but that was not proved. Loss recovery changed afterwards (`9b23d60`, `7e69c15`), and
[a later run](#again-after-the-rework) had none.

## One phones machine for each gateway

`--expect-outages` excuses every gateway of a `moorline phones` process. With one process for each gateway, 32 of
them could run with no excuse at all, and the two 5 s faults could be held to no lost connection.

## The first run, at `2f9e930`

All 40 verdicts were clean at the first attempt, so nothing was fixed.
[A table below](#the-full-size-again) has its main figures. These needed an explanation:

- **The restart with hints was the slowest**: 39 s to 99%, against 15 s without. Hints tell all 50,000 phones at once,
  and the phones' two threads could not take that. Their sockets dropped 701,355 packets, while the gateway's dropped
  none and its workers were under 70% busy. The drops ended after 22 s, but about 1% of the phones stayed out for 20 s
  more. Round trips of 6 s had been sampled, so long probe timeouts are the likely cause, again not proved. One run on
  different machines is no comparison of hints. [That](restart-hints.md) was made on one box. Next time, give the
  struck gateways' phones more threads.
- **4% of the datagrams at untouched gateways were unroutable.** They come with phones that vanish. On one box with
  5,000 phones on shared ports there were 2,682 with `vanish_share = 0.3`, and 2 with 0. A vanished phone's port is
  still open, so the phones' endpoint answers the gateway's probes with resets, and a client's first ID has no token
  by which the gateway could know them.
- **Untouched gateways sent 43 stateless resets**, and none of their phones lost a connection to one.
- **Two untouched gateways refused 375 handshakes.** At the one with 369 they came in the same stretches as its delays
  of over 50 ms. A gateway that is behind refuses newcomers by design.

## Again, after the rework

Path handling, admission, restarts and scheduling changed after that run. Four pairs of machines repeated the small
runs at `c43f614`, once each.

| | before | `c43f614` |
|---|---|---|
| Full rate: the gateway's packets lost | 12% | 12% |
| Full rate: packets a second that arrived | 173,000 | 197,000 |
| Full rate: the ramp | 90 s | 19 s |
| Full rate: delay p50 / p99 | 662 / 2,245 ms | 224 / 1,016 ms |
| Full rate: ticks over 10 s late | 29 | 0, and the slowest took 7.8 s |
| A quarter: delay p50 / p99 | 2.7 / 6.3 ms on 8 vCPUs | 2.7 / 7.5 ms on 4 |
| A restart with hints: 99% in service | 39 s | about 8 s |
| A restart with hints: packets that the phones' sockets dropped | 701,355 | 33,200 |

The earlier rates were run at `ec49fcd`, and the restart at `2f9e930`. The machines were different ones, and their speeds
vary, so the table does not say how much of the gain is the code's. The earlier full-rate run's record lacks the phones'
thread count, so this one took the default, 4. Its slowest tick is close enough to 10 s that a slower tunnel could still
break the rule.

The restarted gateway, at a quarter of the rate, kept every promise. All 48,916 lost connections ended by stateless
reset, and no newcomer was refused.

**A half does not fit either.** The gateway's tunnel reached 94% of its thread and dropped 2% of the packets. A quarter
stays the rate.

**The slow seconds look like the path's.** Only 17 of 32 gateways had been within the delay budget, and nothing could say
why. This time a plain UDP echo ran beside the phones. At a quarter of the rate, 4 of the 40 seconds had a p99 over 12 ms:
15, 20, 23 and 18 ms. In the same four, and in no other, the echo took over 8 ms: 13, 21, 18 and 20 ms. It shares the
tunnel and the machines' cores with the test, but none of Moorline's code. That is one gateway, which was within its
budget, so it suggests the cause for the 15 and does not prove it.

## The full size again

The whole test ran once more at `b61f9b4`, with the echo beside every gateway's phones. All phones kept their two
threads, so that the two runs have the same shape. The machines were different ones.

| | `2f9e930` | `b61f9b4` |
|---|---|---|
| Runs that kept every promise | 40 of 40 | 40 of 40 |
| Messages delivered and checked | 543.5 million | 543.9 million |
| Connections lost, all at struck gateways | 248,474 | 247,675 |
| Good handshakes refused: in all, and at untouched gateways | 8,982 and 375 | 8,110 and 40 |
| An untouched gateway's cores, and most memory | 0.8 to 1.3, 326 MB | 0.8 to 1.2, 258 MB |
| Untouched gateways within the delay budget | 17 of 32 | 10 of 32 |
| Their median p50 / p99 / p99.9 | 3.4 / 9.4 / 16 ms | 3.7 / 20 / 79 ms |
| Their worst p50 / p99 / p99.9 | 6.0 / 38 / 101 ms | 6.1 / 143 / 728 ms |
| 99% in service after a pause of 5 s, and of 45 s | 3 s, 12 s | 4 s, 15 s |
| After a cut of 5 s, and of 50 s | 5 s, 11 s | 4 s, 8 s |
| After a kill and 45 s | 14 s | 10 s |
| After a quick restart with hints, and without | 39 s, 15 s | 11 s, 16 s |
| After a new machine | 20 s | 15 s |

- **Delay was worse.** The echo's median p99 was 15 ms, so this network alone was over the budget. The first run had no
  echo, so the two runs cannot rule out a change in the code's share.
- **The slowest messages came after the 45 s pause**, and took 15 s. The phones' sockets dropped
  185,714 packets in the rush. Long probe timeouts are again the likely cause, and again not proved.
- **Gateways opened 36 envelopes and counted 36 socket errors**, with equal counts at each gateway, though no phone
  dialled the wrong one. Random bytes sometimes decode as a sibling's ID, and 4% of the datagrams at untouched gateways
  were again unroutable. The sibling would then send its reset from the first gateway's address, which it does not
  have here. That fits the counts, but no packet was captured.
