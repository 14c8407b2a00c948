# Figures of earlier code

This was the page on performance at c359ef6, and "today" means then. These runs were not repeated with the new loop, scheduler
and groups, and its targets are the earlier ones. [Performance](../docs/performance.md) has the current figures.

On 4 cores, `moorline gateway` holds 92,400 phones within budget. That is 2.7 times the 34,100 of the best other stack,
in a tenth of the memory for each phone. The target was three times, and is missed: searches of slightly older code on other machines gave 2.9 and 3.0.

*Within budget* means p99 delay within 10 ms, p99.9 within 50 ms, and nothing wrong, lost or stalled.
The first three rows below are from commit `897e644` on one machine. Other figures are from `26a0d18` on a second, unless they say otherwise.

## Against the targets

| measure | target | best peer | Moorline | result |
|---|---|---|---|---|
| `harbor`: phones held | 3x | 34,100 (quiche) | 92,400: 2.7x | **missed** |
| `harbor` at 50,000 phones: delay | p50 within 1 ms, p99 within 3 ms | all fail at lower loads | 0.83 and 1.61 ms | met |
| Resident memory a phone, with 8 streams, once 50,000 have connected | 8 KB | 41.4 KB (quiche) | 3.9 KB | met |
| The same under lasting churn, in [the soak](#full-length-runs-and-soaks) | 8 KB | not tried | 6.8 KB | met |
| `handshakes`: CPU a visit | half | 383 µs (quiche) | 179 µs: 0.47 | met |
| `bulk`: cores for 400 MB/s | two thirds | 1.18 (MsQuic) | 0.76: 0.64 | met, narrowly |
| `cellular`: tick delay p99 / p99.9 | both lower, no stall | 76 / 161 ms, with stalls (quiche) | 14 / 64 ms, no stall | met |
| `harbor` through the async handles | 1.5x | 33,000 held on that machine, and not searched further | 56,000 or more: 1.7x | met, unless a peer holds 37,400 there, which none has anywhere on this processor |
| 500,000 mostly quiet phones | within budget, in 4 GB | not tried | p99 2.3 ms, peak 1,512 MiB | met, in one run |
| 8 workers against 1 | 7x | not tried | 176,600 against 22,000: 8.0x | met |
| `restart`: 99% of phones back, each timed from its first packet | 3 s | not tried | 2.0 and 1.7 s, which is 4.6 and 4.2 s after the restart | met |
| `one-phone`: round trip at p50 | no slower than quinn | 0.237 ms | 0.238 ms | level, within the spread |

Where a run was repeated, the table has the median. The further aims that are reached are a million quiet phones, half the
peer's tick delays, and 4 KB a phone at 50,000, before churn. [The cost of a message](cost-of-a-message.md),
[of a handshake](handshake-cost.md) and [of a byte](cost-of-a-byte.md) have the profiles.

![p99 delay against phones for Moorline, quiche, s2n-quic, quinn and MsQuic](p99.svg)

## Method

- **Machines.** Virtual machines with 32 vCPUs of an AMD EPYC (family 25, model 1). They ran nothing
  else, but their hosts have other tenants. They differ by 20% or more, and not equally for each stack, so no ratio
  here mixes machines. Traffic is on loopback, so a gateway's CPU includes delivering its packets.
- **Gateways.** Release builds with default settings and plain UDP sockets, with 4 workers pinned to 4 cores. The
  peers are those in [`testbed/bench/`](../testbed/bench/README.md). Runs that are compared took turns, except in `cellular`.
- **Load.** The *referee*, an independent load generator built on quinn, plays the [workloads](../crates/moorline-cli/LOAD-TESTING.md#workloads)
  and checks every byte. It had 16 threads, or 24 for `restart` and for 8 workers, and 26 for the flood.
  A run is *invalid* if the referee fell behind its schedule.
- **Capacity.** Loads are 3.5% apart near the limit, or 7% for quinn and MsQuic, with 20 s measured. A load holds if two of up to three valid runs are within
  budget. Longer runs meet more rare delays, so they may hold fewer phones.

One command repeats the comparison of capacity and draws the plot, in about an hour:

```sh
testbed/bench/compare
```

The referee is not in this repository, so that command uses `moorline phones`, which plays the same workloads and
reports the same fields. For one run:

```sh
moorline phones workloads/harbor.toml --phones 50000 --duration 20 --threads 16 --gateway-cpus 28-31 -- moorline gateway
```

## Capacity

Each run's p99 is in ms, in the order of the runs, and bold if the run was over budget. † marks one in which streams stalled.
A run in brackets lost 4 s of CPU or more to the host's other tenants, and was repeated and not counted. The plot's lighter loads are runs of 6 or 10 s.

| gateway | held | p99 of every run, by phones | at the load held: p50, ms | µs a message | KB a phone |
|---|---|---|---|---|---|
| Moorline | 92,400 | 89,300: 6.2, 5.4. 92,400: 7.4, 6.7. 95,600: (**13.2**), 8.6, (**13.3**), **11.1**, (**11.6**), **10.8**. | 1.52 | 8.9 | 4.1 |
| quiche | 34,100 | 30,800: 1.9, 1.3. 33,000: (2.9), (**3.1**†), (3.5), 2.5, 5.3. 34,100: 1.9, 2.6. 35,300: **31**†, **23**†. | 0.34 | 23.1 | 41.4 |
| s2n-quic | 31,900 | 30,800: 5.2, (5.5), 4.8. 31,900: 6.2, 8.2. 33,000: (**13.3**), **10.4**, **10.3**. | 0.42 | 26.2 | 60.4 |
| quinn | 26,800 | 26,800: 7.6, 7.5. 28,800: **16.0**, (**15.9**), **13.6**. | 0.51 | 31.0 | 49.8 |
| MsQuic | 16,600 | 15,500: 3.5, 2.4. 16,600: 6.0, **5.1**†, 4.0. 17,800: **17.6**, (**42**), **54**. | 0.41 | 44.3 | 58.7 |

Restart hints have had a thread of their own since that search. At `552c0cb`, 92,400 phones held in 4 runs of 4, with a p99 of 4.1, 6.9, 6.4 and 6.3 ms.
The code before, in turn with it, gave **14.6**, 3.2, 5.7 and 4.2. A message's median cost was 8.7 µs against 8.4, and a visit's 187 against 181. Both
differences lie within the older code's spread, but the new code was the dearer in most pairs. The search was not repeated.

The ratio moves by a step or two between machines, because each one's speed drifts during a search. These are all the completed searches of
code within 2% of today's cost. The first two counted every run. The second is the least sure: both stacks failed their next load only while the host
was short of CPU. [The journal](cost-of-a-message.md#the-earlier-searches) has their runs.

| commit | Moorline | best peer | ratio |
|---|---|---|---|
| `462b9e8` | 95,600 | 33,000 (quiche, s2n-quic) | 2.9 |
| `4f7cde1` | 92,400 | 30,800 (quiche) | 3.0 |
| `897e644`, above | 92,400 | 34,100 (quiche) | 2.7 |

The peers have the lower median delay, because a busy Moorline worker [pauses between batches](../docs/architecture.md) to
save wake-ups. Near its limit it also has phones hold their ACKs for longer, and lets new handshakes wait up to 75 ms.

### Gain over the baseline commit

`harbor` at 50,000 phones, three alternating runs of 10 s each.

| commit | p50, ms | p99, ms | cores | bytes a phone |
|---|---|---|---|---|
| `dd63829`, the baseline | 1.30, 1.39, 1.43 | 2.9, 4.3, **142** | 3.01, 3.21, 3.30 | 4,963; 4,988; 4,992 |
| `26a0d18` | 0.85, 0.84, 0.85 | 1.6, 1.6, 1.7 | 2.40, 2.39, 2.42 | 3,992; 3,863; 3,945 |

By the medians, that is 25% less CPU and 21% less memory. The baseline's capacity was not searched for.

### Other numbers of workers, and the async handles

Runs of 10 s with 3 s to drain. All are counted, though four of those with 8 workers lost 4 s of CPU or more to the host.

| gateway | workers | held | p99 of every run, by phones |
|---|---|---|---|
| Moorline | 1 | 22,000 | 22,000: 9.8, 7.3. 23,500: **11.8**, **19.5**. |
| Moorline | 2 | not searched for | 50,000: **21**. |
| Moorline | 8 | 176,600 | 165,000: 4.5. 176,600: 8.3, 6.6. 188,900: **14.0**, 9.6, **12.9**. |
| the example `harbor_async` | 4 | 56,000 or more | 56,000: 3.6, 3.3. 66,000: 4.3. |
| quiche | 4 | not searched for | 33,000: 1.8. |

Through the async handles a phone took 14 KB.

## Handshakes, downloads and a lossy path

Every run, in order.

| workload | measure | Moorline | best peer |
|---|---|---|---|
| `handshakes`, 5,000 visits a second for 8 s | µs a visit | 182, 176, 179 | quiche: 389, 377, 383 |
| | p50 of the handshake, ms | **2.2, 2.2, 2.2** | 0.37, 0.35, 0.36 |
| | p50 of the visit's echo, ms | **2.5, 2.5, 2.5** | 0.48, 0.46, 0.46 |
| `bulk`, 400 MB/s for 6 s | cores | 0.75, 0.76, 0.78 | MsQuic: 1.12, 1.19, 1.18 |
| | p99 of the ping beside it, ms | 1.2, 1.2, 1.2 | 1.7, 1.9, 1.9 |
| `one-phone`, 3 s | p50, µs | 248, 233, 229, 238, 249, 203, 251 | quinn: 263, 233, 230, 258, 228, 237, 307 |

Moorline saves CPU on handshakes by batching them, so at this rate a visit takes nearly six times as long as on quiche.

`cellular` had 15,000 phones for 10 s, and the full 35 s to drain.

| gateway | tick p99, ms | tick p99.9, ms | p99 of all messages, ms | messages over 1 s | streams stalled | cores |
|---|---|---|---|---|---|---|
| Moorline | 14.3, 14.4, 14.3 | 63, 64, 68 | 74, 73, 74 | 0, 2, 0 | 0, 0, 0 | 1.45, 1.46, 1.41 |
| quiche | 77, 76 | 177, 145 | 115, 114 | 15, 25 | 29, 15 | 2.45, 2.48 |

quiche also lost one connection in its first run. It has the lower median delay: 2.2 against 2.7 ms, and 1.2 against 1.6 for ticks.

## Restarts, floods and quiet phones

Every run was within budget and kept every promise. No connection to a killed gateway had to time out.

| workload | load generator | p50 / p99 / p99.9, ms | outcome |
|---|---|---|---|
| `restart`, 50,000, two runs of 10 s | `moorline phones` | 1.3 / 4.3 / 5.5 | 99% back in 2.0 and 1.7 s from their first packet, and 4.6 and 4.2 s from the restart. All back in 5.3 and 4.6 s. |
| `restart`, 50,000, 16 s | referee | 0.92 / 3.7 / 8.5 | 50%, 99% and all back in 1.6, 4.9 and 5.6 s from the restart. |
| `flood`, 30,000, 20 s | referee | 0.92 / 4.9 / 12.7 | 6,492 good handshakes a second over the run, 57,369 refused, peak 270 MiB. The worst three seconds had a p99 of 14, 10 and 10 ms. |
| The same again | referee | 0.93 / 2.2 / 3.0 | 6,562 a second, 56,555 refused, peak 271 MiB. The worst second had 3 ms. |
| `quiet`, 500,000, 12 s | `moorline phones` | 1.1 / 2.3 / 2.7 | 1.60 cores, 3,016 bytes a phone, peak 1,512 MiB. |
| `quiet`, 1,000,000, 8 workers, 45 s, at `afd18cc` | `moorline phones --threads 20 --ramp-window 512` | 1.1 / 2.8 / 9.1 | 3.11 cores, 3.2 KB a phone, peak 3,276 MiB. 1,867 handshakes were refused. |

At `0957c69`, `--no-restart-hints` took the time for 99% from 5.1 to 9.5 s after the restart.

## Other shapes of traffic

One run of 4 s each. Each cell has Moorline, then quiche, and is bold where Moorline is worse.

| workload | cores | p99, ms | bytes a phone |
|---|---|---|---|
| `big-rooms` | 1.10, 1.55 | 11.5, 17.4 | 4,514; 32,720 |
| `huge-messages` | 0.45, 0.65 | 11.6, 11.6 | 185,221; 251,822 |
| `many-streams` | 0.92, 2.25 | **1.4**, 0.6 | 18,477; 204,292 |
| `whales` | 0.71, 1.23 | **1.4**, 0.9 | 5,044; 32,302 |

With big rooms or huge messages neither is within budget. The referee cannot keep up with `whales`, so `moorline phones`
played it.

In the next section, *stress* is `--rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 2000`.

## Full-length runs and soaks

These are from commit `8814973`, with the referee, on a third such machine. Every promise was kept.

| workload | gateway | p50 / p99 / p99.9, ms | cores | outcome |
|---|---|---|---|---|
| `harbor`, 50,000, 60 s | 8 workers, stress | 0.78 / 1.7 / 4.2 | 3.21 | None over 1 s. 31 rotations, 75,599 key updates, 133,527 moves, no audit repair. |
| `cellular`, 50,000, 30 s | 8 workers, stress | 2.8 / 74 / 145 | 4.84 | No stall. Four messages took over 1 s. |
| `restart`, 50,000, 25 s | 8 workers, stress | 0.76 / 1.7 / 2.1 | 3.25 | 49,130 reset and none timed out. 99% back in 2.6 s. |
| `flood`, 30,000, 20 s | 4 workers | 0.94 / 2.7 / 10.2 | 3.15 | 5,625 good handshakes a second over the run, peak 303 MiB. |

The soaks used `moorline phones` and the stress flags, on a machine that was busy with other work.
Both kept every promise, with no message over 1 s, no panic and no audit repair.

| workload | messages | p50 / p99 / p99.9, ms | over time |
|---|---|---|---|
| `harbor`, 50,000 phones, 4 workers, `--duration 1800`, at `897e644` on an EPYC of family 26 | 396 million | 1.3 / 2.6 / 4.8 | The median second's p99 was 2.2, 2.5, 2.4, 2.6, 2.7 and 2.8 ms in each 5 minutes, while the machine's other work grew. Seven seconds had a p99 over 10 ms, and the worst had 31. The slowest message took 59 ms, and 832 took over 50. Resident memory was 322 MiB after 1 minute, 338 after 10, and 346 from 20 minutes to the end. |
| `ticks`, 50,000 phones, 400,000 streams, 2 workers, 10 minutes, at `3cc64b7` | 30.6 million | 0.86 / 3.5 / 8.5 | The latest tick took 31 ms. Resident memory peaked at 282 MiB. |

Churn takes memory from 3.9 KB a phone to 6.8 in the long soak. A tenth of the connections are then of phones that have vanished, and hold
a backlog until they time out. The slow rise after that is [mostly the allocator's slack](memory.md#the-soaks-slow-rise).
