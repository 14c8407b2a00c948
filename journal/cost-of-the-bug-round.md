# What the bug round costs beside 0.2.0

eb4eec6e (0.2.0, "old") and the fixed code ("new") took turns, three each and old first, on virtual machines with 32 EPYC vCPUs that ran nothing else. Each series had a fresh machine. No fix was timed alone.

- **One gateway pays nothing that these runs show**, in CPU, delay, memory or phones held.
- **A cluster pays** 6% more CPU, 26% more memory for a phone, and 1.6 ms on a room's median message.
- **`quota` was worse in all three runs**, and one run of `hopping` still passed 3 s.
- **Neither build held the published 57,500 phones twice in a series.**

| Series | New | Build | Seconds that the vCPUs waited for the host: old; new |
|---|---|---|---|
| 1. Phones held | ed094daa | `cargo build --release -p moorline-cli` | **250**, 41, 27; 27, 16, 11 |
| 2. Overload | 93d3168c | `quick`, by the script | Under 1 in each turn |
| 3. Loopback, the cluster, take-overs, and three loads of series 1 again | 805aec76 | As series 1 | 17, 4, 7; 11, 14, 7 |

Later commits were not timed. Among them is d4f0c8b6, which undoes a fix for WebTransport in the core's handling of frames.

## Phones held

The *referee* is the independent generator built on quinn, and `wire` lays a veth pair for it. Neither is in this repository. Three runs went at a time, on 10 CPUs each, with `net.core.rmem_max` at 4 MiB.

```sh
taskset -c CPUS wire referee harbor.toml --phones N --duration 30 --workers 2 --port PORT -- moorline gateway --datapath xdp-both   # or udp
```

The loads were fixed beforehand. At 60,400 new also had `--max-connections-per-worker 40000`, and 15,000 ran on one worker.
A run shows `+` if within budget, `?` if invalid for the referee's own lag or losses, p50/p99/p99.9 in ms, µs of CPU a message, bytes a phone before churn, and `r` with any dials refused. No run broke a promise.

```
Series 1, xdp-both
15,000 old  - 1.00/14.96/38 9.32 4347    | + 0.97/7.12/12 9.27 4356          | + 0.91/1.83/3 8.39 4360
       new  + 0.89/1.72/2 8.10 4636      | + 0.88/1.73/2 7.96 4216           | + 0.88/1.71/2 8.03 4221
45,000 old  + 1.01/2.08/3 7.57 4202      | - 1.17/74.6/174 8.10 4194         | + 0.99/2.09/4 7.32 4296
       new  + 1.02/2.16/4 7.58 4204      | + 0.96/1.99/6 7.03 4156           | + 1.01/2.13/5 7.49 4294
47,300 old  + 1.08/2.41/4 7.79 4311      | - 1.46/81.2/133 8.35 4222         | + 1.05/2.28/8 7.69 4174
       new  - 1.03/8.48/54 7.44 4265     | + 1.07/2.58/4 7.70 4221           | + 1.05/2.27/5 7.54 4353
49,700 old  - 1.21/7.28/57 7.98 4396     | - 1.83/131/241 8.33 4273          | + 1.11/3.24/13 7.69 4145
       new  + 1.04/2.41/16 7.26 4270     | + 1.05/2.41/7 7.31 4184           | + 1.05/2.36/4 7.33 4145
52,200 old  - 1.32/13.8/30 7.77 4146     | - 5.78/536/827 8.04 4505 r434     | - 1.14/15.5/37 7.30 4184
       new  - 1.43/26.3/55 7.82 4186     | + 1.16/4.10/7 7.40 4229           | + 1.05/2.47/4 6.96 4225
54,800 old  -? 2.26/75.0/121 7.83 4295   | -? 3.61/186/268 7.76 4753 r326    | - 1.33/20.6/36 7.38 4257
       new  - 2.29/55.2/95 7.77 4333     | - 1.43/35.1/69 7.38 4370          | + 1.14/5.49/30 6.94 4256
57,500 old  -? 7.25/116/179 7.56 4421    | -? 6.61/419/733 7.42 4698 r680    | - 2.08/29.6/62 7.26 4273
       new  - 3.60/65.5/106 7.44 4338    | - 2.51/57.9/108 7.25 4313         | + 1.22/6.71/11 6.58 4202
60,400 old  - 2.74/68.6/102 7.10 4380    | -? 7.13/210/283 7.17 4346 r194    | - 3.24/45.2/69 7.11 4340
       new  - 2.23/61.2/148 6.99 4243    | - 2.10/62.2/102 6.87 4312         | - 2.77/66.3/117 6.91 4311
Series 1, sockets
27,500 old  + 1.01/2.03/3 11.18 4441     | + 1.10/9.59/17 12.11 4212         | + 1.03/2.04/3 11.53 4517
       new  + 1.09/2.54/7 12.10 4283     | + 1.00/1.97/3 11.09 4519          | + 1.03/2.06/3 11.57 4436
28,900 old  + 1.13/2.33/3 12.44 4371     | - 1.69/28.3/55 14.15 4436         | + 1.12/2.35/4 12.35 4516
       new  + 1.10/2.20/3 12.08 4368     | + 1.12/2.31/3 12.26 4366          | + 1.09/2.27/9 11.90 4441
30,400 old  -? 1.31/14.8/75 13.06 4364   | - 1.90/55.2/82 13.68 4358         | + 1.19/4.66/22 12.51 4349
       new  + 1.12/2.31/4 12.05 4291     | + 1.13/3.92/8 11.99 4288          | + 1.10/2.49/4 11.71 4360
31,900 old  + 1.29/3.49/8 12.69 4547     | - 1.56/39.9/66 13.02 4553         | + 1.18/2.71/5 12.08 4748
       new  + 1.34/8.92/32 12.77 4549    | + 1.19/2.79/4 12.02 4481          | + 1.11/2.60/4 11.38 4549
33,500 old  + 1.73/7.21/10 12.85 4457    | - 1.84/90.0/155 12.76 4567        | + 1.26/3.40/5 11.91 4516
       new  + 1.39/6.18/9 12.24 4522     | + 1.27/3.40/5 11.90 4706          | + 1.21/3.42/5 11.49 4645
35,200 old  -? 3.01/58.4/91 12.46 4601   | - 2.67/62.5/105 12.27 4536        | + 1.50/5.63/8 11.73 4540
       new  - 2.60/10.6/18 12.38 4530    | - 2.55/11.3/20 12.19 4657 r297    | + 1.27/4.18/6 11.21 4479
37,000 old  - 2.92/21.7/38 11.36 4487    | - 9.37/235/426 11.48 4730 r182    | - 2.50/11.1/22 11.19 4485
       new  - 2.66/10.7/19 11.23 4606    | - 1.91/20.8/29 10.86 4602         | - 3.08/31.2/47 11.28 4601
Series 3, xdp-both
54,800 old  - 1.88/47.1/97 7.72 4484     | - 1.36/10.5/23 7.47 4254          | + 1.27/5.25/7 7.38 4295
       new  + 1.22/7.60/15 7.30 4293     | - 1.51/31.0/48 7.62 4256          | + 1.33/8.18/11 7.54 4294
57,500 old  - 2.50/59.2/102 7.34 4567 r300 | - 2.18/40.2/71 7.30 4345        | - 1.72/31.4/59 7.29 4199
       new  + 1.44/7.45/16 7.20 4274     | -? 2.63/37.2/59 7.34 4383 r209    | - 2.32/38.4/64 7.29 4383
Series 3, sockets
35,200 old  - 2.17/10.6/18 12.25 4601    | + 1.68/7.75/10 12.03 4542         | + 1.55/5.82/8 11.97 4540
       new  + 1.99/7.64/10 12.22 4421    | + 1.64/8.91/12 12.05 4478         | + 1.66/7.80/10 12.02 4661
```

After churn, a phone of the 15,000 took 5,754, 5,899 and 6,183 bytes in old, and 5,953, 6,029 and 6,178 in new.

| The most that two runs of a series held, at it or above | Old | New |
|---|---|---|
| `xdp-both`: series 1, series 3 | 47,300, neither load | 54,800, 54,800 |
| Sockets: the same | 33,500, 35,200 | 33,500, 35,200 |

The manual has each build's better series. Pooling both series would give 49,700 and 57,500 by AF_XDP, but two runs of six are weak evidence.

**We claim no gain by AF_XDP.** Old is the code that held 57,500 [at its release](last-figures-of-0.2.0.md), and in series 1 the host disturbed its turns more.
In the calmer series 3, a message's median CPU was within 1% at each of the three loads. New still held more often there, in 3 of 6 runs against 1. We did not trace that.

One run of new refused 297 dials at a p99 of only 11 ms. Old refused dials only in runs with a p99 of 59 ms or more. That was not traced either.

## Loopback and the cluster

Series 3, one load at a time. Every run was valid and within budget, kept every promise, and refused no phone.

```sh
referee harbor.toml --phones 50000 --duration 15 -- moorline gateway
moorline fleet workloads/harbor.toml --cluster --gateways 4 --workers 2 --phones 4000 --duration 20 --kills 0 --pauses 0
```

| | | Old | New |
|---|---|---|---|
| The referee, 4 workers | Cores | 2.32, 2.31, 2.29 | 2.35, 2.26, 2.43 |
| | Median, ms | 0.70, 0.70, 0.69 | 0.71, 0.68, 0.73 |
| | p99, ms | 1.52, 1.47, 1.44 | 1.48, 1.44, 1.50 |
| | Bytes a phone | 4,370, 4,242, 4,246 | 4,201, 4,159, 4,233 |
| A cluster of four | Cores | 2.03, 2.00, 1.96 | **2.10, 2.13, 2.30** |
| | Rooms' median, ms | 2.03, 1.98, 2.00 | **3.69, 3.06, 3.61** |
| | Rooms' p99, ms | 3.90, 3.80, 3.83 | **6.10, 5.13, 5.81** |
| | Bytes a phone | 8,023, 8,137, 8,391 | **9,868, 10,258, 10,385** |

The cluster's costs were there after [the first cures](checks-of-the-first-cures.md#the-cost), which brought the second copy of each log. Its rooms' median was then 3.1 to 3.2 ms.

## A take-over from 0.2.0 and back

Series 3. Old served first. The build under test took over 10 s after the ramp, and old took over again 10 s later. All three processes had the same flags, certificate and secret.

```sh
taskset -c 28-31 moorline gateway --listen 127.0.0.1:24700 --workers 4 --cert CERT --key KEY --secret-file SECRET --state-dir DIR --take-over \
    --rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 500
taskset -c 12-27 referee harbor.toml --phones 50000 --duration 35 --port 24800 --connect 127.0.0.1:24700 --ca CERT
```

| | Old, old, old | Old, new, old |
|---|---|---|
| Connections in the first successor's "took over" | 52,029, 51,772, 51,879 | 51,871, 51,825, 51,931 |
| In the second's | 53,551, 53,363, 53,344 | 53,580, 53,362, 53,451 |
| The first freeze, ms | 130, 49, 61 | 90, 76, 78 |
| The second | 103, 79, 43 | 71, 60, 81 |
| p99, ms | 39, 14, 16 | 24, 27, 35 |
| p99.9, ms | 144, 78, 55 | 89, 74, 90 |
| The slowest message, ms | 216, 144, 113 | 149.9, 125, 146 |

All twelve replaced processes exited with 0, each having logged "handed over" with its successor's count. No process logged a warning.
All six runs were valid, with nothing wrong, stalled, closed or reset, and no dial refused or timed out. **All six missed the referee's delay budget.** New's median p99 is higher, but within old's range.

## Overload

Series 2: `taskset -c CPUS testbed/known/run CASE`, side by side on 8 CPUs each. The cases do not print whether their runs were valid.

| Case | | Old | New |
|---|---|---|---|
| `quota` | Longest wait, s | 7.0, 7.9, 8.3 | **9.9, 9.5, 9.5** |
| | Fewest in service, of 12,000 | Not printed | 9,794, 9,817, 9,789 |
| | Dials refused | Not printed | 15,176, 14,655, 14,825 |
| `halls` | Longest wait, s | 3.1, 3.0, 3.2 | 2.8, 2.7, 2.3 |
| `hopping` | The same | 2.3, 3.4, 3.3 | **3.3**, 2.1, 2.8 |
| `memory` | Growth on a budget of 256, MiB | 370, 364, 365 | **365, 362, 364** |

The bound on a wait is 3 s. `quota`'s ranges do not overlap here, but [an earlier series](checks-of-the-third-cures.md#the-cost) had 6.4 to 9.7 s for old and 6.4 to 8.0 s for the code of that time. So it may have become worse since. We did not trace it.

## Not measured

The mixes, mobile paths, handshakes, bulk, the handles, WebTransport, the ferry, `--datapath xdp`, and other stacks.
