# The late messages of a replacement, traced

[cluster-at-scale.md](cluster-at-scale.md) left a worst delay of 307 ms at 80% load, against an aim of 50, and 3.4 s with 1% loss, against a calm 0.9.
This time the referee printed each late message with its phone's history. A scratch build printed each slow stage of the loop, each slow move, and each slow attach with its steps.

## Causes

| late messages | cause | what was done |
|---|---|---|
| 2.0, 2.0 and 4.2 s with loss, and 129 ms without. Each phone had dialled just before the rehash. | Its Finished came behind an Initial in one datagram, and only the first packet decided whether to forward. | The rest of such a datagram is forwarded. With 8,000 phones, 1% loss and four replacements, on a busy machine, the worst fell from 4,198 ms to 678. |
| About 510 ms with loss, to turn-based phones | Probably a probe timeout, with ACKs held for 500 ms. | Nothing. It is not the cluster's. |
| Rooms, 30 to 55 ms, as the old gateway began to leave and as the new one came in | A hand-over took seven hops: log, taken, elsewhere, attach, attached, publish, entries. | The new home goes on with the old attaches unasked, which leaves four. |
| All kinds, 82 and 189 ms, half a second **before** SIGTERM | The harness starts the new gateway on the old one's core, and a start takes 150 ms of CPU. | Nothing: see below. |
| All kinds, 140 to 190 ms for a second, about one gateway's share, with no slow stage, move or attach | A full core. Forwarding and moves took the mean from 77% to 88%. | The changes below. |

A start spends 61 ms seeding aws-lc from CPU jitter, which stays, since it is a choice about security. It spends 67 ms on huge pages, 8 ms for each thread's first allocation.
Keeping the helper threads off huge pages would save at most 35 ms, and was not built. At 77% load a core has 23 ms to spare in each 100.

## Moves on a busy cluster

- **One move took five packets on a link**: an invitation, a sync and its answer, the record and its answer. At 250 a second no two shared any. Invitations and the sweep now go eight at a time, and each batch of the sweep to one target.
- **The sweep drew targets blindly.** Gateways now tell their load, and it takes the less busy of two.
- **A full gateway still got all that it invited.** It now gets them only from one that is about as full. One with time to spare gets them at the full pace, however busy their source is.

In the simulator, three busy gateways received 1,335 datagrams of all kinds while one evacuated 200 quiet phones, and now receive 850. **The gain in delay is not shown.** No quiet machine was free, and three alternating pairs on a busy one were all invalid.
With 22,000 phones on four gateways and the new one on a free core, their worst delays were 272, 11,305 and 558 ms before, and 3,574, 217 and 856 after. The second of the first three also stalled streams.

## 400 gateways

- **Idle links sent a keep-alive every 10 s.** They are probed while in use anyway, so it is now every 20 minutes. Among 100 gateways on a busy machine, one that is no judge went from 0.51% of a core to 0.19%.
  My first comparison showed no gain, because it ended before the first keep-alive.
- **The run with faults had not hung.** It takes 70 s, and its limit was 60.
- **A mistake of my own:** [a gateway that knows of a cut](time-loses-nobody.md) at first told every link, and again when that healed. That is 320,000 packets for each fault. The probes of links in use now carry it.

## On a quiet machine

32 cores of an AMD EPYC, with thin LTO and the tracing in. Each row is one run. The earlier runs of `moorline fleet` were called invalid. These gave the phones cores of their own with `--gateway-cpus`, and the lost machine's had 50,000 phones, not 80,000.

They had the forwarded Finished, the four hops and the quiet links, but not the three changes to moves, and still told every link of a cut.

| run | cores | p99, p99.9, worst, ms | |
|---|---|---|---|
| 8 gateways behind ECMP, 60,000 phones, calm | 6.93 | 10.6, 22.9, 53 | |
| 53,000, calm | 6.17 | 7.5, 8.5, 12 | |
| 53,000, two replacements | 7.03 | 36.6, 92.3, 193 | Valid. Nothing ended. |
| One of 8 is killed, 6,250 phones each | 3.75 | | Valid. Its 745 senders were back in 1,353 ms at p99 and 1,406 at worst, and its rooms in 1,265. |
| One of 3 leaves with 50,000 phones, 5 workers each | 10.38 | 15 at p99, 69 | Valid. It exited after 8.0 s. |
| 400 idle and linked | | | A judge took 1.99% (2.09% at most), and the others 0.48%. |
| 400 with 20 phones each, 20 kills and 20 pauses within 5 s | 22.4 of 26 | 2,359 at p99, 7,508 | **Invalid** for send lag. No wrong byte or stall, but **36 streams got code 3 later than the checker excuses**. |

## After the changes to moves

The same kind of machine, at 4649d60d, with thin LTO and no tracing in the gateway. Eight gateways of one worker were behind ECMP, and a run that is not calm replaced two.
These are all the runs, in order. Each was valid and kept the promises.

| phones | run | cores | p99, p99.9, worst, ms | the old gateways exited after, s |
|---|---|---|---|---|
| 53,000 | Calm, 5 s | 5.66 | 7.7, 12.1, 20 | |
| 53,000 | The new gateway has a free core | 6.61 | 9.1, 18.9, **54** | 8.7, 7.1 |
| 45,000 | 1% loss, calm | 5.68 | 30.4, 102.0, 1,034 | |
| 45,000 | 1% loss, on the old one's core | 6.59 | 33.7, 106.8, 961 | 9.5, 6.7 |
| 53,000 | A free core | 6.57 | 8.7, 14.5, 44 | 6.3, 8.2 |
| 53,000 | The old one's core | 6.37 | 10.3, 27.5, **79** | 6.1, 6.7 |
| 53,000 | A free core | 6.59 | 8.6, 12.2, 35 | 6.3, 7.0 |

With a free core, two runs of three met the aim of 50 ms. All 137 messages over 40 ms were in rooms, and 116 came as one new gateway entered the cluster.
On the old one's core the worst fell from 193 ms to 79. **That is not the gain of the moves alone.** The same phones now take 71% of the cores, not 77%, and the tracing is out. The aim is for 80%.

400 idle gateways with a shared address were all in after 6.6 s (4.8 before) and linked after 7.0 (7.6 before). A judge then took 1.54% of a core (1.60% at most), and the others 0.36% (0.48%).

**400 gateways with phones and faults broke a promise, in a valid run.** It was `moorline fleet harbor.toml --cluster --gateways 400 --phones 10 --duration 20 --drain 12 --kills 3 --pauses 3 --threads 4 --gateway-cpus 6-31`.
The gateways took 7.97 cores, p99 was 5 ms and the worst 3,203. No byte was wrong and nothing stalled, but **3,220 room streams got a code 3 that the checker does not excuse**, besides 22 that it does.
The checker keeps one example of each cause. This one was in the ramp, before any fault, on a phone that had dialled 3.0 s earlier. How many of the others were is unknown.
My guess is that phones joined rooms before the cluster had formed. [That was wrong](bugs/dials-bury-a-slow-gateway.md).

## At 80% load

The same kind of machine and build, with eight gateways behind ECMP. Load is that of their eight cores in the calm seconds before the first replacement. A new gateway with a free core
took the old one's once that had exited. These are all the runs, and each was valid. **The host was not quiet**, so the virtual cores' wait for it is given.

| phones | replaced | new gateway's core | load, % | p99, p99.9, worst, ms | over 50 ms | exits, s | wait, s |
|---|---|---|---|---|---|---|---|
| 60,000 | 3 | Free | 85 | 15.5, 25.1, 57 | 15 | 8.1 to 8.8 | 158 |
| 60,000 | 3 | Free | 82 | 11.6, 24.0, 187 | 5,286 | 8.0 to 8.9 | 7 |
| 60,000 | 3 | The old one's | 78 | 23.7, 87.2, 310 | 40,858 | 7.9 to 8.4 | 2 |
| 59,000 | All 8 | Free | 85 | 31.1, 55.6, 242 | 38,164 | 8.2 to 9.1 | 337 |
| 59,000 | All 8 | Free | 81 | 34.0, 161, 653 | 115,051 | 7.9 to 9.3 | 40 |
| 59,000 | All 8 | Free | 83 | 22.7, 190, 1,228 | 48,838 | 7.9 to 9.7 | 85 |

The first three are at 249119ec, and the others at 4e14a259. No connection or stream ended, and every gateway exited with 0. **The aim of 50 ms is missed.** The last run also broke the
referee's rule that no echo or tick takes 1 s, twice. The last two refused 14 and 66 handshakes.

- Each rehash takes the cores to between 86 and 99%, because plain ECMP gives most phones another gateway. The worst message of such a second takes 20 to 170 ms.
- The worst of all came in bursts of one or two seconds, which **are not traced**. The second run's 187 ms came before any replacement, and its replacements stayed under 48 ms. So not all are the cluster's.

## 400 gateways again

`moorline fleet harbor.toml --cluster --gateways 400 --threads 4 --gateway-cpus 6-31`, with links' ends logged. Each cell has the unexpected code 3 resets of each run.

| code | 10 phones each, 3 kills and 3 pauses in 10 s | 20 each, 20 kills and 20 pauses in 5 s |
|---|---|---|
| Before [the fix](bugs/dials-bury-a-slow-gateway.md) | 0 and 4,489 | 11,688 |
| "Keep siblings' dials from burying a slow gateway" | 0, 0, 0. Valid, and every promise was kept. | 2, 0, 0 |
| 4e14a259 | Not run | 264, 302, 6,841 |

All runs of the second column were invalid for the phones' lag, and took 22 of 26 cores on average. Twenty restarts need 8,000 new links within 5 s.

**The last row is not explained.** Its host was busier, with 27 to 47 s of wait against 2 to 14, and it has other changes too. Thousands of links ended because their siblings did not answer in time, and dialling them again added to
the overload. In its third run 4,090 terms ended and 3 streams stalled. Failed dials were then all repeated at each beat, outside the pace. Now one is, which changed little in the simulator and was not run here.

The second row's runs with 40 faults also had 4 to 6 stateless resets that the checker did not excuse. It forgot that a phone's gateway had been killed if the next one to get its packets was killed too. The last row has that fixed, and had none.

## A lost machine under the referee

The referee reported stalls when one of 8 machines went silent. It is not told of the loss, and its phones have no failover, so those of that machine wait for their idle timeout.
With 4,000 phones, a run of 20 s ended before that, with 3,172 stalled streams. In one of 60 s, 487 phones timed out, which is an eighth, and **no stream stalled**.
Its 338 code 3 resets came within one second. The 43 echoes and ticks that took over 1 s were all of phones that had changed address, and the balancer used the dead machine for 5 s more.
