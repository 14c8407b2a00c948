# Forty gateways on separate machines

## The problem

Everything else runs on loopback, with one clock and no real link. Harbor's fleet had never run at its own size.
[The fleet test](#in-short-and-how-to-repeat-it) has the outcome and the commands. This is how its shape was chosen, and
[the last run in full](#the-last-run-in-full).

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

## The last run in full

### The machines

| | |
|---|---|
| Gateways | 40 virtual machines with 4 AMD EPYC vCPUs, each with one gateway of 2 workers |
| Phones | 40 more of the same size, each playing 50,000 phones against one gateway on 2 threads |
| Network | IPv4, a 1,500-byte MTU, a round trip of a few milliseconds |
| Build | `b61f9b4`, before the scheduler and Keel. The figures are from one run. |

The machines were joined by user-space tunnels that share their cores: about half a core on each. That is slower than
a real network, and speeds vary between runs, and by up to a factor of 2 between machines. This test shows
correctness at scale. For speed, see [performance](../docs/performance.md).

### Results

| | all 40 | the 32 untouched |
|---|---|---|
| Runs of `moorline phones` that kept every promise | 40 | 32 |
| Wrong, stalled, unexpected closes, unexpected stream resets, failed good handshakes | 0 | 0 |
| Audit repairs and panics | 0 | 0 |
| Connections that phones lost | 247,675 | 0 |
| Messages delivered and checked | 543.9 million | 442.5 million |
| Messages delivered a second | 2,266,000 | 1,844,000 |
| Good handshakes a second | 20,746 | 15,860 |
| Good handshakes, the ramp's included | 6,979,281 | 5,406,593 |
| Good handshakes refused | 8,110 | 40, at two gateways |
| Good handshakes timed out or cut off | 232,308 | 0 |
| Bad handshakes | 47,277 | 37,687 |
| Rebinds and migrations | 2,389,397 | 1,924,355 |
| Reset-key epochs begun | 174 | 144 |
| Replacements of a connection's IDs | 9,713,825 | 8,162,979 |
| Key updates | 3,362,419 | 2,838,625 |
| Moves between workers | 2,136,610 | 1,790,940 |
| Stateless resets sent | 362,230 | 73 |

The last five rows are the gateways' counters, which start again at a restart. Repairs and panics were also read every
2 s, so those of the killed processes are covered up to their last reading.

Each gateway's phones connected in 8 to 20 s. 1,999,219 were in service just before the first fault, and 1,999,752
after the last recovery. The rest were between connections, as the churn requires. An untouched gateway used 0.8 to
1.2 cores, and at most 258 MB.

#### Delay

The figures are for the 32 untouched gateways, and include the path's own delay. The last column is a plain UDP echo
between the same machines at the same time, 100 times a second. It shares their tunnels and cores, but none of
Moorline's code.

| | best | median | worst | the echo's best / median / worst |
|---|---|---|---|---|
| p50 | 2.8 ms | 3.7 ms | 6.1 ms | 1.5 / 2.4 / 3.8 ms |
| p99 | 7.0 ms | 20 ms | 143 ms | 4.4 / 15 / 51 ms |
| p99.9 | 11 ms | 79 ms | 728 ms | 7.4 / 61 / 111 ms |

**Only 10 of the 32 were within the delay budget** of 10 ms at p99 and 50 ms at p99.9. At 19 of the other 22 the echo
missed it too. The slow seconds were spread over the whole run, and did not gather around the faults. 470 of 7,680
seconds had a p99 over 20 ms. The echo took over 15 ms in 91% of them, and in 7% of the others.

At 28 gateways, p99 was within 10 ms of the echo's and p99.9 within 50 ms. The echo does not explain the other four.
There the phones' own sockets dropped 8,340 to 35,414 packets, for a reason that was not found. Those four had all but
two of the 13,475 messages that took over 1 s. The slowest message took 2.5 s. `moorline phones` reported
`valid: false` for those four, and for five more whose send lag was too high.

#### The faults

Each struck one gateway with 50,000 phones. The first seven began within 21 s of each other.

| fault | connections lost | 99% in service, after the gateway was back | incoming connections refused | slowest message | packets that the phones' sockets dropped |
|---|---|---|---|---|---|
| Paused for 5 s | 0 | 4 s | 5,077 | 10.5 s | 34,394 |
| Cut off for 5 s | 0 | 4 s | 2,111 | 8.2 s | 0 |
| Paused for 45 s | 35,151 by idle timeout | 15 s | 0 | 15.0 s | 185,714 |
| Cut off for 50 s | 34,886 by idle timeout | 8 s | 0 | 4.1 s | 98,836 |
| Killed, and restarted after 45 s | 34,988 by idle timeout | 10 s | 882 | 7.3 s | 52,965 |
| Killed, and restarted after 1.5 s | 48,763 by stateless reset | 11 s | 0 | 1.3 s | 683 |
| The same, with its restart hints deleted | 47,230 by stateless reset | 16 s | 0 | 3.5 s | 15,635 |
| Replaced by a new machine with an empty disk, the same number and the same keyring | 46,657 by stateless reset | 15 s | 0 | 0.09 s | 0 |

Fewer than 50,000 are lost because the churn goes on, and 500 phones a second leave before they learn of the fault.
The replaced gateway was out for about 3 s.

These times are partly the phones' own. In seven of the eight runs the phones' two threads lagged or their sockets
dropped packets, which `moorline phones` reports as `valid: false`.

#### What it does not show

- Phones dialled each gateway's own address. [The fleet lab](../testbed/fleet_lab/README.md) tests a balancer.
- A machine's phones shared its address and two ports, so a rebind changed only the port, and resets met the limit
  for one address and port.
- With `--expect-outages`, which only the eight struck gateways' phones had, nothing times an old connection's end.
  One that never ended would count as stalled after the run.
- That flag also turns off the rule that a tick 10 s overdue is a stall. After the 45 s pause the slowest tick took
  15 s, in a rush that overflowed the phones' sockets. At the other 39 gateways none took over 8.3 s.

### What the network carried

This section's figures are from `c43f614`, and were not measured again. Each row is one release run of
one gateway and 50,000 phones on two such machines. The last column is the plain UDP echo.

| share of `harbor.toml`'s rate | vCPUs, workers | time | packets a second from the gateway | declared lost | delay p50 / p99 | the path's round trip, p50 / p99 |
|---|---|---|---|---|---|---|
| a quarter | 4, 2 | 40 s | 70,000 | none | 2.7 / 7.5 ms | 1.6 / 5.1 ms |
| a half | 4, 2 | 40 s | 126,000 | 3% | 6.9 / 685 ms | 4.4 / 350 ms |
| all | 8, 4 | 25 s | 197,000 | 12% | 224 / 1,016 ms | 165 / 313 ms |

All three kept every promise: nothing was wrong or stalled, and no connection was lost. Above a quarter the tunnel's one
thread fills, and its queue drops packets. At the full rate the slowest message took 9.1 s and the slowest tick 7.8 s,
where 10 s for a tick counts as a stall, and 1 handshake of 62,498 timed out. At a half the phones' own sockets dropped
packets too, so that run was not `valid`.

The single gateway at the full rate had `--workers 4`, and these phones:

```sh
moorline phones workloads/harbor.toml --connect 10.0.0.1:4433 --threads 4 --duration 25
```

For a half, halve each `hz` and double each `period_ms` and `every_s`, but keep ticks at most 15 s apart.

The faults of the full run began 56 s after its phones had started. They were struck from outside the machines, and links were cut both ways.

## In short, and how to repeat it

40 gateways served 2,000,000 phones for four minutes, while eight of them were killed, paused, cut off or replaced. No byte was
wrong, no stream was left stalled, and no phone of the other 32 gateways lost its connection. Pauses and cuts of 5 s cost no connection.
After every fault, 99% of the phones were in service within 16 s of their gateway's return.

That is one run of an earlier release, on 80 virtual machines with 4 AMD EPYC vCPUs each. It shows correctness, and not speed. The
network carried only a quarter of `harbor.toml`'s messages. Only 10 of the 32 gateways kept p99 delay within 10 ms and p99.9 within 50 ms,
and at 19 of the other 22 a plain UDP echo missed that too. [The journal](forty-gateways.md#the-last-run-in-full) has the whole record.

### A deploy and a lost machine

Eight gateways of 2 workers played the same workload, on the same kind of machines. At 50,000 phones each, the generators lagged, so
delays say little. The journal has the runs of [deploys](take-over.md#on-separate-machines) and of [failovers](failover.md#on-separate-machines).

| | 25,000 phones a gateway | 50,000 |
|---|---|---|
| Every gateway taken over in turn: connections lost | 0 | 0 |
| Freezes | 11 to 51 ms | 46 to 225 ms |
| New connections refused | 0 | 5,841 |
| One machine destroyed: matches together again within 3 s | 99.5% | 99.2% |
| p99 delay before that, and for 25 s after | 9 to 14 ms; 11 to 24 | 23 to 32 ms; 29 to 73 |

For the second, give every `moorline phones` all the addresses, `--failover` and `--expect-outages`.

### Repeating it

```sh
# Once. Copy the four files to every gateway, and cert.pem to the phones' machines.
moorline cert && moorline keys create keyring
for n in $(seq 40); do echo "$n 10.0.0.$n:4433"; done > gateways.txt

# On gateway N, which is 10.0.0.N.
moorline gateway --listen 0.0.0.0:4433 --secret-file keyring --id $N --gateways gateways.txt \
  --metrics 0.0.0.0:9100 --workers 2 --no-pin \
  --rotate-reset-key-every 60s --update-keys-every-packets 200 --shuffle-per-s 200 &

# On every phones' machine at once. Add --expect-outages only if gateway N will be struck.
moorline phones workloads/harbor-quarter.toml --connect 10.0.0.$N:4433 --threads 2 --duration 240 --json result.json
```

Well after the ramp, strike some gateways with SIGKILL, SIGSTOP or `tc qdisc add dev eth0 root netem loss 100%`. Every `moorline phones`
must exit with 0, and after a 5 s fault its `expected_ends` must be empty. `audit_repairs_total` and `panics_total` must stay 0.
