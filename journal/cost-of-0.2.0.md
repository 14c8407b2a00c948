# What 0.2.0 costs beside 0.1.0

0.2.0 changed ACKs, drains, the record and the queues for correctness' sake, and was to make no figure of the main job 5% worse.
**No such loss shows.** But one build's runs differ by a tenth, so a loss of a few percent could hide. **Deploys are another matter:**
on the handles the worst wait is half as long again, and the gateway's freeze may be longer too. [The third series](#the-third-series) has both.

0.1.0 (`20c7414`) and the new code ran in turn, three times each, as default release builds on a 32-vCPU AMD EPYC virtual machine.
Each cell has every run, in order. `c359ef6` is the "earlier build" of `docs/performance.md`, whose figures were taken at `ddf82da` or before.
The *referee* is the independent load generator that is built on quinn.

## The main job

At `efe2d654`, with 4 workers on 4 CPUs and nothing else running. Every run was valid, kept every promise and was within budget.

```sh
moorline phones workloads/harbor.toml --duration 15 --gateway-cpus 0-3 -- moorline gateway
```

| | 0.1.0 | new | medians |
|---|---|---|---|
| **`harbor.toml`, by the referee:** µs of CPU a message | 11.78, 10.46, 11.43 | 9.87, 11.31, 11.26 | -1% |
| Of that, user time | 5.52, 4.92, 5.24 | 4.48, 5.26, 5.23 | 0% |
| Packets a second from each phone | 2.18, 2.29, 2.24 | 2.31, 2.22, 2.25 | 0% |
| And to it | 4.81, 4.81, 4.81 | 4.81, 4.81, 4.82 | 0% |
| Bytes a phone | 3,984, 3,860, 3,816 | 3,861, 3,985, 3,859 | 0% |
| Median delay, ms | 0.80, 0.72, 0.78 | 0.69, 0.77, 0.77 | -1% |
| p99 delay, ms | 1.59, 1.47, 1.54 | 1.44, 1.53, 1.54 | -1% |
| **By each release's own phones:** µs a message | 10.24, 9.80, 9.94 | 9.19, 10.37, 9.90 | 0% |
| Packets a second from each phone | 2.34, 2.40, 2.39 | 2.42, 2.34, 2.40 | 0% |
| And to it | 4.63, 4.63, 4.63 | 4.63, 4.63, 4.63 | 0% |
| Bytes a phone | 3,902, 3,774, 3,818 | 3,860, 3,902, 3,902 | +2% |
| Median delay, ms | 1.02, 0.99, 1.01 | 0.98, 1.02, 1.01 | 0% |
| p99 delay, ms | 1.96, 1.94, 1.95 | 1.90, 1.96, 1.95 | 0% |
| **`handshakes.toml`,** 6 s, by 0.1.0's phones: µs a visit | 300, 289, 293 | 285, 303, 295 | +1% |
| A handshake's median, ms | 0.75, 0.73, 0.76 | 0.72, 0.80, 0.75 | 0% |
| **`bulk.toml`,** likewise: cores for 400 MB/s | 0.80, 0.83, 0.80 | 0.81, 0.89, 0.86 | **+7%** |
| Of that, user time | 0.32, 0.30, 0.31 | 0.32, 0.32, 0.32 | +2% |
| A download's median, ms | 22.7, 22.7, 23.2 | 22.6, 22.8, 23.8 | 0% |

Bulk's 7% was nearly all system time, for the same number of packets. It did not repeat in the second series, below.

## A deploy from 0.1.0 under the referee

50,000 phones played `harbor.toml` for 60 s against 0.1.0, with `--rotate-reset-key-every 5s --update-keys-every-packets 200 --shuffle-per-s 500`.
About 32 s in, a successor with the same flags took over. **All six runs were valid and kept every promise.** No dial was refused or timed out.
The gateways' own counters show 13 or 14 rotations, 72,000 to 75,000 key updates and 41,000 to 54,000 moves between workers in each run, and no repair or panic.

| the successor | 0.1.0 | `efe2d654` |
|---|---|---|
| Freeze, ms | 93, 37, 45 | 47, 72, 81 |
| Connections that had changed since their copy | 9,110, 6,806, 7,885 | 7,054, 8,787, 9,039 |
| Worst delay, ms | 145, 68, 96 | 79, 114, 143 |
| p99.9 over the minute, ms | **60**, 11, 37 | 32, 45, 49.5 |
| Within budget | no, yes, yes | yes, yes, yes |

So at this load one deploy can use up the minute's budget, in either release. The [new record](record-schema.md) costs 7.8 µs against 5.9, which
would be 4 ms more for 8,000 connections on 4 workers. The medians differ by 27 ms, but 0.1.0's own runs by 56, so we ran more deploys.

## The second series

At `1787ea86`. To fit more in, four loads ran at once on separate CPUs, and the million phones after them. **That was a mistake:** the host could not
supply so many CPUs. They waited for it 764, 518, 353, 123, 52 and 517 s in the six rounds, against under 3 s in the first series. The side-by-side loads
ran faster from round to round, which favours the new code, since it ran second. So compare a run with both of its neighbours, and trust only large differences.
The load was 0.1.0's `moorline phones`, but for parked streams.

| | 0.1.0 | new | 0.1.0 | new | 0.1.0 | new |
|---|---|---|---|---|---|---|
| `bulk.toml`: cores, median of three | 1.28 | 1.20 | 1.16 | 0.98 | 0.99 | 0.83 |
| `deploy.toml`: freeze of the deploy from 0.1.0, ms | 140 | 133 | 80 | 79 | 65 | 51 |
| Freezes of the next two, within the release | 217, 216 | 142, 189 | 124, 99 | 119, 142 | 41, 44 | 51, 46 |
| Worst delay of the three, ms | 485 | 385 | 233 | 268 | 144 | 140 |

Every run kept its promises. The first three of `deploy.toml`, and four of bulk's first six, were invalid for the generator's lag.
Here a freeze depended far more on the machine than on the release. [The mixes](mixes.md) ran in this series too.

### Parked streams

20,000 connections of 8 streams, by [`bench-deploys`](parked-streams-cost.md) in the `quick` profile, with two deploys in each run. The new server is that of the commit
"Try three paces for telling old tasks, beside a server for 0.1.0". Each 0.1.0 cell ran just before the two below it.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| MiB before a deploy: 0.1.0 | 299 | 297 | 293 |
| The drop tells all at once | 296 | 291 | 289 |
| **The drop keeps the pace**, as released | 294 | 291 | 288 |
| Worst wait in each deploy, ms: 0.1.0 | 1,364, 1,282 | 454, 444 | 368, 206 |
| The drop tells all at once | 788, 562 | 518, 539 | 387, 399 |
| **The drop keeps the pace** | 595, 796 | 463, 495 | 234, 265 |

The prototype's 22% of memory is won back. With the pace the wait looked level with 0.1.0's. **That was wrong**: the host's drift hid the gap that the third series shows.

### A million phones change network at once

`quiet.toml` with 1,000,000 phones on 8 workers for 20 s, and a `mass_rebind` of all at 3 s. [The change](mass-move.md) had seen waits of 30 s here, with no baseline.
All six runs were invalid: the generator's own lag was 0.6 to 1.2 s at p99. Nothing was wrong, and no connection ended unexpectedly.

| | 0.1.0 | new |
|---|---|---|
| Peak MiB, from 2,910 to 3,010 | 7,479, 7,024, 7,183 | **3,738, 3,697, 3,803** |
| Longest wait, s | 19.3, 14.5, 9.9 | 7.2, 7.8, **16.7** |
| Streams counted as stalled | 68,804, 171, 0 | 0, 0, **334** |
| Messages over 1 s late, millions | 2.5, 1.8, 1.0 | 1.9, 1.5, 2.4 |
| Fewest phones in service, thousands | 990, 993, 995 | 985, 988, 984 |
| The ramp, s, as a sign of the host's state | 41, 35, 32 | 36, 34, 48 |

Memory grows by 26 or 27%, where it grew by 139 to 150%. The waits are no worse: two new runs beat every old one, and the third had the slowest ramp.
They are still far over the aim of 3 s. Fewer phones were in service at the worst moment of each new run, which suggests that the churn's dials wait longer. That was not traced.

## The third series

At `3779cd0a`, which has moves between gateways. One load ran at a time, and the CPUs waited under 3 s in each round.

| | 0.1.0 | new | medians |
|---|---|---|---|
| **`harbor.toml`, by the referee:** µs a message | 12.10, 11.62, 10.83 | 11.23, 11.28, 11.43 | -3% |
| Packets a second from and to each phone | 7.01, 7.01, 7.05 | 7.02, 7.04, 7.04 | 0% |
| Bytes a phone | 4,113, 3,860, 3,900 | 4,029, 3,985, 3,903 | +2% |
| Median delay, ms | 0.82, 0.79, 0.75 | 0.77, 0.77, 0.78 | -3% |
| p99 delay, ms | 1.78, 1.62, 1.55 | 1.56, 1.65, 1.59 | -2% |
| **Parked streams:** MiB before a deploy | 293, 293, 294 | 289, 289, 290 | -1% |
| Worst wait in each deploy, ms | 151, 170; 210, 171; 145, 207 | 253, 292; 249, 226; 278, 260 | **+50%** |
| CPU of a run with two deploys, s | 28.6, 31.6, 29.5 | 33.5, 33.4, 34.1 | **+14%** |
| The old process's exit, s | 0.5 to 0.9 | 1.9 to 2.1 | |

The ranges of the waits and of that CPU do not overlap. Neither cause was traced, and the CPU was not split between deploys and ordinary service.

The referee's deploy from 0.1.0 ran three more times. **Each was valid and kept every promise, and each was over the delay budget.**

| | a deploy to `3779cd0a` |
|---|---|
| Freeze, ms | 101, 104, 86 |
| Connections that had changed | 10,833, 11,029, 9,706 |
| Worst delay, ms | 191, 210, 137 |
| p99 and p99.9 over the minute, ms | 23 and 87, 13 and 71, 10.01 and 54 |

That is worse than at `efe2d654`, but it was another virtual machine, and no deploy from 0.1.0 to itself ran beside it. Over both series, five of the six freezes towards the
new code took 72 ms or more, and one of 0.1.0's three. So a longer freeze is likely and not shown. Next: ten deploys of each kind in turn, and a profile of the successor.

## Not measured

AF_XDP, guided builds, capacity, WebTransport and clusters.

## The deploy again, after the speed work and the cluster

The referee played `harbor.toml` at 50,000 phones for 45 s on loopback, with rotation, key updates, moves between 4 workers, and a deploy from 0.1.0 to 08c89cb2.
Both were `quick` builds, so the times do not compare with those above.

| run | valid, and every promise kept | freeze, ms | p99, p99.9, worst, ms |
|---|---|---|---|
| 1 | yes | 126 | 39, 132, 233 |
| 2 | yes | 117 | 29, 105, 188 |
| 3 | yes | 100 | 20, 94, 181 |

No handshake was refused. All three were over the delay budget.
