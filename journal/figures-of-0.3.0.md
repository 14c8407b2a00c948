# The figures of 0.3.0

## The problem

The README's headline lacked quiche, and its figure for AF_XDP was 0.2.1's, from another host. So its rows could not be compared.

## Method

Release builds of 0acfb261 and 5c980406 (0.2.1) played `harbor.toml` as root, in runs of 30 s, against the independent generator. quiche is [`gateway-quiche`](../testbed/bench/README.md), with the `peers` profile. These builds were not profile-guided: [that one](#the-guided-build) has a series of its own.
Each gateway had one worker, and one core that also polled its virtual device every 500 µs. Clusters sat behind a router with two cores, and lone gateways at the end of a veth pair. The flags were `--datapath udp`, `--datapath xdp-both` or none, and `--shared-address` in a cluster.

There were three series, each on a fresh virtual machine with 32 vCPUs of an AMD EPYC of family 25, and Linux 6.18. Three to five scenes ran side by side on their own CPUs, old beside new. Each went up after a load that held, and down after one that failed.

| Series | The host took, of all the machine's CPU time | |
|---|---|---|
| A | Almost none | A coarse search |
| B | 3 to 15% throughout | It shows what a busy host costs. |
| C | A tenth to a fifth in its first three minutes, and then almost none | It repeats the loads that A had found. **The headline is this series.** |

## What a core holds

A load is *held* if two of three valid runs in one series have p99 within 10 ms, p99.9 within 50 ms, and nothing wrong, lost or stalled. A blank was not played, or not decided.

| Phones a core | A | B | C |
|---|---|---|---|
| Cluster of four, sockets | | 7,500 | **10,000** |
| The same with 0.2.1 | 5,000 | 2,000 | 5,000 |
| Cluster of four, `xdp-both` | | 9,000 | **11,000** |
| Alone, sockets | 17,000 | 18,000 | **18,000** |
| The same with 0.2.1 | | 18,000 | |
| Alone, default flags: AF_XDP | | 27,000 | **27,000** |
| 0.2.1 with `xdp-both` | 27,000 | 28,000 | |
| quiche, alone, sockets | 6,750 | 6,500 | **6,500** |

- **The default flags took AF_XDP**, both ways, in every lone run. Clusters were told `xdp-both`, so the default is not measured there.
- **The cluster holds twice what 0.2.1's did, by shorter waits and not by less CPU.** In one batch it took 23.6 µs a message at 8,000, and 0.2.1 19.6 at 7,000.
- **A lone gateway gained nothing.** In the same batch and at equal load, a message cost 0 to 3% more than 0.2.1's on sockets, and 0 to 6% more by AF_XDP. The two kept their CPUs, so part of that may be the place.
- **A busy host costs a cluster a quarter, and a lone gateway little.** A message waits for five workers. But the three clusters also filled all 32 vCPUs, where the lone scenes left five idle, and we did not tell those causes apart.
- [Earlier runs](the-clusters-delay.md#what-a-core-holds) of nearly the same code gave 8,500, and 14,000 alone, on another machine.
- A lone gateway took 4.3 to 5.2 KB a phone, and quiche 41 to 43.

The aims were set where 0.2.1's lone core holds 21,700 on sockets. Scaled to the 18,000 here, **all four are missed**, and the limit is CPU.

| | Aim | Held | Short by |
|---|---|---|---|
| Cluster, sockets | 10,800 | 10,000 | 7%. 11,000 held in two of four runs. |
| Cluster, AF_XDP | 19,100 | 11,000 | 42%. 12,000 held in both valid runs, one in A and one in C. |
| Alone, default flags | 32,400 | 27,000 | 17% |
| Alone, AF_XDP | 34,600 | 27,000 | 22%. It is four times quiche, for an aim of six. |

## Every run

Each number under a series is one run's p99 in ms, in order. Bold missed the budget. Brackets mean that the generator called the run invalid, for its own lag or losses. The ranges are of valid runs.

| | Phones a core | A | B | C | p50, ms | Busy | µs a message |
|---|---|---|---|---|---|---|---|
| Cluster of four, sockets | 7,000 | | 7.7 | | 2.1 | 0.78 | 25.0 |
| | 7,500 | | (79.0), 5.9, 9.0, **10.7**, 5.7 | | 2.0 to 2.4 | 0.79 to 0.82 | 24.0 to 24.9 |
| | 8,000 | 3.8 | **10.4**, **11.5**, 5.8 | | 1.9 to 2.3 | 0.81 to 0.84 | 23.1 to 23.8 |
| | 9,000 | 4.3 | (60.5) | (115.3), **22.9**, (192.5), 5.6, 5.4 | 2.0 to 3.6 | 0.85 to 0.92 | 20.8 to 22.5 |
| | 10,000 | **14.6**, 6.8 | (54.5), (86.5) | (6.0), 8.6, 6.6 | 2.4 to 2.8 | 0.89 to 0.94 | 19.3 to 20.2 |
| | 11,000 | 9.7 | | **19.4**, 9.2, **12.1** | 2.4 to 3.7 | 0.88 to 0.94 | 17.9 to 19.0 |
| | 12,000 | (29.3) | | | | | |
| The same with 0.2.1 | 2,000 | | 8.4, **10.6**, 7.6 | | 3.8 to 4.3 | 0.32 to 0.34 | 35.5 to 37.2 |
| | 2,500 | | (21.5), 8.7, **10.6**, **11.1**, 8.4 | | 4.0 to 4.4 | 0.35 to 0.37 | 31.8 to 33.8 |
| | 3,000 | | **11.5** | | 4.6 | 0.39 | 29.4 |
| | 4,000 | | (23.9) | | | | |
| | 5,000 | 9.9, 9.8 | (29.1), (36.2) | (100.9), (92.9), 9.9, 9.8 | 5.3 to 5.4 | 0.49 to 0.51 | 22.2 to 23.1 |
| | 5,500 | **10.1**, (10.4) | | **10.4**, (10.6) | 5.6 | 0.52 to 0.53 | 21.3 to 21.6 |
| | 6,000 | **10.3** | | | 5.8 | 0.55 | 20.0 |
| | 7,000 | **12.4** | | | 6.1 | 0.61 | 19.6 |
| Cluster of four, `xdp-both` | 9,000 | 3.3 | 8.1, **10.2**, 5.2 | | 1.9 to 2.4 | 0.69 to 0.73 | 16.8 to 17.8 |
| | 9,500 | | (62.9), 6.1, **10.2**, **11.2**, 5.7 | | 2.1 to 2.4 | 0.71 to 0.75 | 16.2 to 17.1 |
| | 10,000 | 3.8 | **10.6** | | 2.1 to 2.4 | 0.75 | 16.2 to 16.3 |
| | 11,000 | **108.5**, 4.3 | (39.1) | (106.2), (279.0), 3.9, 5.2 | 2.1 to 2.2 | 0.77 to 0.79 | 15.7 to 16.0 |
| | 12,000 | 5.2 | (42.4), (82.0) | (9.9), 5.0 | 2.2 | 0.82 | 15.3 to 15.4 |
| | 13,000 | **11.7** | | | 2.5 | 0.87 | 14.8 |
| Alone, sockets | 16,000 | | 4.2 | | 1.3 | 0.87 | 11.9 |
| | 17,000 | 3.8, 3.1 | 6.9, **20.1**, 8.7 | | 1.2 to 1.7 | 0.85 to 0.94 | 11.0 to 12.1 |
| | 18,000 | 5.5, **10.3** | (27.8), (27.2), **12.2**, 7.8, 9.2, 7.1 | **26.4**, 8.4, 5.7 | 1.3 to 3.1 | 0.88 to 0.98 | 10.8 to 12.0 |
| | 19,000 | **26.6** | **11.2**, **16.8** | **12.1**, **19.6** | 1.3 to 2.7 | 0.86 to 0.97 | 10.0 to 11.3 |
| | 21,000 | **44.8** | | | 2.3 | 0.94 | 10.2 |
| The same with 0.2.1 | 16,000 | | 3.8 | | 1.3 | 0.87 | 11.8 |
| | 17,000 | 2.9 | 5.1, 8.0 | | 1.2 to 1.6 | 0.88 to 0.92 | 11.3 to 11.8 |
| | 18,000 | | (23.3), (35.9), **14.7**, 7.6, 8.4, 7.4 | | 1.4 to 1.8 | 0.90 to 0.95 | 11.0 to 11.6 |
| | 19,000 | 6.8, **13.3** | **13.4**, **13.6**, 9.8 | | 1.5 to 2.2 | 0.91 to 0.97 | 10.5 to 11.2 |
| | 20,000 | **11.2**, **24.4** | | | 2.1 to 2.8 | 0.92 to 0.94 | 10.3 to 10.5 |
| | 21,000 | **33.9** | | | 1.7 | 0.92 | 10.0 |
| Alone, default flags: AF_XDP | 23,000 | 2.0 | | | 1.0 | 0.74 | 7.2 |
| | 25,000 | 2.4 | 3.6, 3.0 | | 1.0 to 1.1 | 0.80 to 0.85 | 7.1 to 7.6 |
| | 26,000 | | 5.6, **21.5**, **10.1**, 5.8, 5.3 | | 1.1 to 1.4 | 0.84 to 0.91 | 7.3 to 7.8 |
| | 27,000 | **50.8**, 3.1 | (40.0), (37.4), 6.3, 3.8 | **45.5**, 4.7, 4.2 | 1.1 to 1.8 | 0.81 to 0.95 | 6.7 to 7.9 |
| | 28,000 | 8.5 | 6.3 | 4.6, **12.8** | 1.1 to 1.3 | 0.83 to 0.91 | 6.6 to 7.3 |
| | 29,000 | **37.7** | | | 1.5 | 0.92 | 7.1 |
| 0.2.1 with `xdp-both` | 25,000 | | 3.3 | | 1.1 | 0.82 | 7.3 |
| | 26,000 | | 4.7, **16.8**, 9.4 | | 1.2 to 1.3 | 0.85 to 0.87 | 7.4 to 7.5 |
| | 27,000 | 2.4, 2.4 | (28.5), (25.2), 4.5, 5.6 | | 1.0 to 1.2 | 0.81 to 0.88 | 6.7 to 7.3 |
| | 28,000 | **17.9**, **10.1** | **11.8**, 5.7, 3.9 | | 1.1 to 1.4 | 0.85 to 0.91 | 6.8 to 7.3 |
| | 29,000 | **13.2** | 7.3 | | 1.2 | 0.89 to 0.90 | 6.9 to 7.0 |
| | 31,000 | **37.0** | | | 1.4 | 0.89 | 6.6 |
| quiche, alone, sockets | 6,000 | 2.3 | | | 0.8 | 0.74 | 25.3 |
| | 6,500 | 1.9 | (36.8), 6.7, **20.4**, 4.1, 7.0, 3.5 | 2.1, 2.3 | 0.7 to 1.0 | 0.68 to 0.82 | 22.8 to 27.8 |
| | 6,750 | 2.7, 2.7 | **13.2**, **24.8**, 6.4, 3.4, **11.3** | **278.5**, 3.2, **20.2** | 0.8 to 1.9 | 0.75 to 0.93 | 24.2 to 29.9 |
| | 7,000 | **16.0**, 4.8 | **115.5** | | 0.8 to 1.4 | 0.78 to 0.90 | 23.9 to 27.5 |

No run of Moorline broke a promise. quiche left 1, 1 and 16 streams stalled, in the runs with a p99 of 115.5, 24.8 and 278.5.
One run is not explained: the cluster by `xdp-both` at 11,000 had a p99 of 108.5 ms in A, with a fifth of its cores idle and nothing taken by the host.

## The guided build

`scripts/build-release` had seemed to gain about 15% in noisy runs. Series D played it against `cargo build --release`, both of f9bb39e3, which is before [the lease on logs](leases-on-logs.md).
It had a fourth machine of the same kind, whose host was busy for all but the last few batches. So **compare its two columns with each other, and not with series C**.

The two builds ran at the same time, and swapped CPUs after every run. Each searched by itself in steps of 1,000, which is a tenth of a cluster's figure. Clusters had 12 vCPUs each, and eight stayed idle.
The script ran unchanged, as root, with `LLVM_PROFDATA` from conda-forge's `llvm-tools` 22.1.2. All eight trainings ran. It took about 15 minutes, and its program has 24.0 MB for 23.0.

| Phones a core, and valid runs that held | Plain | Guided | Gain | 1,000 more: plain, guided |
|---|---|---|---|---|
| Cluster of four, sockets | 8,000, 3 of 3 | **9,000**, 3 of 3 | 13% | 2 of 4, 2 of 4 |
| Cluster of four, `xdp-both` | 11,000, 3 of 3 | **12,000**, 3 of 3 | 9% | 2 of 4, 2 of 4 |
| Alone, sockets | 17,000, 5 of 6 | 17,000, 5 of 5 | None | 0 of 4, 1 of 4 |
| Alone, default flags: AF_XDP | 25,000, 3 of 4 | **27,000**, 4 of 6 | 8% | 0 of 2, 0 of 2 |

- **A guided cluster carries 1,000 more phones a core.** With that many more, it had the plain one's verdict in all 16 valid pairs, and was never busier. The two were never played at equal load.
- **The aim of 10,800 is still missed.** The guided cluster failed 11,000 on sockets in both valid runs, as the plain one failed 10,000 beside it. Series C's 10,000 and this gain would add up to 11,000, but no run shows that.
- **Alone on sockets the gain is less than a step.** In eight pairs at equal load, a message cost 2 to 7% less.
- **It carries over to a mix that it was not trained on.** With 6,000 phones of `mix-heavy-tail.toml`, alone on sockets, a message cost 6, 5 and 7% less. `harbor.toml` is no part of the training either.
- So 15% was too hopeful. A cluster's µs a message do differ by about that much below, but they also fall as the load rises.
- We did not tell whether the plain cluster's 8,000, for series C's 10,000, is all the host's doing, or partly the commits between them. It failed 10,000 twice while the host took little from its own cores. In batch 30, on a quiet host, 9,000 had a p99 of 3.7 ms, for 4.3 to 5.6 in the quiet runs of A and C.
- No run broke a promise. In batch 2, which was invalid, the guided gateway by AF_XDP logged one line about UDP sockets, so it may have fallen back to them.

Every run follows, with bold and brackets as above. Batches are numbered in order of time. *Taken* is the cores that the host took from the gateways, in the worse of the two runs.

| | Batch | Plain: phones | p50, p99, p99.9, ms | Busy | µs a message | Guided: phones | p50, p99, p99.9, ms | Busy | µs a message | Taken |
|---|---|---|---|---|---|---|---|---|---|---|
| Cluster, sockets | 4 | 10,000 | 6.7, (283.6), 448 | 0.93 | 20.1 | 11,000 | 6.6, (163.8), 269 | 0.93 | 18.9 | 0.18 |
| | 6 | 10,000 | 37.5, (295.2), 476 | 0.85 | 18.4 | 11,000 | 36.1, (260.9), 359 | 0.85 | 17.3 | 0.63 |
| | 8 | 10,000 | 3.3, **31.9**, 54 | 0.93 | 20.2 | 11,000 | 2.8, **26.6**, 54 | 0.92 | 18.7 | 0.01 |
| | 10 | 10,000 | 2.9, **30.8**, 46 | 0.91 | 19.7 | 11,000 | 2.8, **29.2**, 45 | 0.90 | 18.2 | 0.04 |
| | 13 | 9,000 | 3.2, **10.3**, 16 | 0.94 | 22.9 | 10,000 | 3.1, **10.1**, 15 | 0.93 | 20.0 | 0.04 |
| | 15 | 9,000 | 4.3, **12.4**, 18 | 0.93 | 22.6 | 10,000 | 4.1, **12.4**, 19 | 0.92 | 19.9 | 0.09 |
| | 18 | 8,000 | 2.8, 8.5, 13 | 0.88 | 25.1 | 9,000 | 2.7, 8.3, 13 | 0.88 | 21.4 | 0.09 |
| | 21 | 8,000 | 2.5, 7.1, 10 | 0.89 | 25.2 | 9,000 | 2.4, 6.9, 11 | 0.88 | 21.4 | 0.06 |
| | 24 | 9,000 | 3.3, 9.8, 14 | 0.93 | 22.8 | 10,000 | 3.2, 9.9, 14 | 0.93 | 20.0 | 0.05 |
| | 27 | 8,000 | 1.9, 4.7, 7 | 0.82 | 23.4 | 9,000 | 1.9, 4.5, 6 | 0.80 | 19.5 | 0.01 |
| | 30 | 9,000 | 1.8, 3.7, 5 | 0.77 | 18.8 | 10,000 | 1.7, 3.6, 5 | 0.76 | 16.4 | 0.00 |
| Cluster, `xdp-both` | 3 | 12,000 | 12.6, (1262.6), 1910 | 0.83 | 15.6 | 13,000 | 12.3, (1594.4), 2380 | 0.81 | 13.9 | 0.63 |
| | 7 | 12,000 | 11.1, (266.0), 425 | 0.80 | 15.1 | 13,000 | 10.8, (325.4), 510 | 0.78 | 13.4 | 0.65 |
| | 12 | 12,000 | 4.6, **14.4**, 20 | 0.89 | 16.7 | 13,000 | 4.1, **13.7**, 19 | 0.85 | 14.5 | 0.21 |
| | 16 | 12,000 | 3.6, **13.4**, 22 | 0.89 | 16.7 | 13,000 | 3.2, **12.0**, 19 | 0.85 | 14.4 | 0.14 |
| | 20 | 11,000 | 2.9, 8.3, 12 | 0.86 | 17.3 | 12,000 | 2.7, 7.9, 13 | 0.80 | 15.1 | 0.11 |
| | 23 | 11,000 | 2.2, 5.7, 8 | 0.78 | 15.9 | 12,000 | 2.1, 5.3, 8 | 0.75 | 14.1 | 0.03 |
| | 26 | 12,000 | 2.9, 8.6, 13 | 0.88 | 16.5 | 13,000 | 2.7, 7.7, 12 | 0.84 | 14.3 | 0.06 |
| | 29 | 11,000 | 2.0, 3.8, 5 | 0.74 | 15.0 | 12,000 | 1.9, 3.5, 4 | 0.69 | 13.0 | 0.00 |
| | 32 | 12,000 | 2.0, 4.1, 5 | 0.76 | 14.2 | 13,000 | 2.0, 3.8, 5 | 0.71 | 12.1 | 0.00 |
| Alone, sockets | 1 | 18,000 | 3.5, **33.9**, 50 | 0.98 | 12.0 | 20,000 | 3.6, **43.9**, 65 | 0.99 | 11.1 | 0.00 |
| | 2 | 16,000 | 2.3, (55.8), 91 | 0.96 | 13.0 | 18,000 | 3.5, (110.1), 179 | 0.98 | 12.1 | 0.04 |
| | 5 | 16,000 | 1.5, 9.7, 20 | 0.92 | 12.4 | 18,000 | 2.1, **33.0**, 56 | 0.96 | 11.8 | 0.01 |
| | 9 | 17,000 | 1.2, 3.9, 6 | 0.86 | 11.1 | 16,000 | 1.1, 2.2, 3 | 0.80 | 10.9 | 0.00 |
| | 11 | 17,000 | 1.9, **11.0**, 23 | 0.94 | 12.2 | 17,000 | 1.6, 6.5, 11 | 0.92 | 11.9 | 0.01 |
| | 14 | 17,000 | 1.7, 7.5, 13 | 0.95 | 12.2 | 17,000 | 1.3, 6.0, 10 | 0.88 | 11.3 | 0.01 |
| | 17 | 18,000 | 4.6, **33.7**, 50 | 0.99 | 12.2 | 18,000 | 2.3, **13.7**, 26 | 0.98 | 12.0 | 0.01 |
| | 19 | 17,000 | 1.2, 5.7, 16 | 0.86 | 11.1 | 17,000 | 1.1, 6.0, 15 | 0.83 | 10.7 | 0.00 |
| | 22 | 18,000 | 2.6, **10.8**, 20 | 0.98 | 12.0 | 18,000 | 1.7, 7.6, 11 | 0.96 | 11.8 | 0.00 |
| | 25 | 17,000 | 1.9, 7.9, 10 | 0.97 | 12.5 | 17,000 | 1.5, 4.9, 9 | 0.93 | 12.0 | 0.01 |
| | 28 | 18,000 | 3.0, **40.2**, 62 | 0.98 | 12.1 | 18,000 | 1.8, **12.3**, 26 | 0.96 | 11.8 | 0.00 |
| | 31 | 17,000 | 1.1, 3.4, 5 | 0.81 | 10.4 | 17,000 | 1.0, 2.3, 3 | 0.75 | 9.7 | 0.00 |
| Alone, AF_XDP | 1 | 27,000 | 1.6, **27.7**, 41 | 0.94 | 7.8 | 30,000 | 1.5, **35.3**, 70 | 0.94 | 7.1 | 0.00 |
| | 2 | 25,000 | 2.2, (114.1), 183 | 0.95 | 8.4 | 28,000 | 3.2, (175.9), 290 | 0.97 | 7.7 | 0.04 |
| | 5 | 25,000 | 1.6, (22.3), 41 | 0.94 | 8.3 | 28,000 | 1.5, **38.0**, 53 | 0.93 | 7.5 | 0.01 |
| | 9 | 23,000 | 1.0, 2.1, 3 | 0.76 | 7.4 | 26,000 | 1.0, 2.1, 3 | 0.77 | 6.7 | 0.00 |
| | 11 | 24,000 | 1.3, 6.5, 11 | 0.88 | 8.0 | 27,000 | 1.4, **18.2**, 34 | 0.91 | 7.5 | 0.02 |
| | 14 | 24,000 | 1.2, 5.6, 24 | 0.87 | 7.9 | 27,000 | 1.2, 4.4, 10 | 0.87 | 7.2 | 0.01 |
| | 17 | 25,000 | 1.6, **28.6**, 55 | 0.94 | 8.3 | 27,000 | 1.4, **14.6**, 27 | 0.93 | 7.7 | 0.02 |
| | 19 | 25,000 | 1.1, 8.5, 39 | 0.81 | 7.2 | 26,000 | 1.0, 2.5, 4 | 0.79 | 6.8 | 0.00 |
| | 22 | 25,000 | 1.3, 9.8, 21 | 0.92 | 8.2 | 27,000 | 1.2, 6.4, 10 | 0.90 | 7.4 | 0.00 |
| | 25 | 26,000 | 1.5, **13.6**, 31 | 0.95 | 8.2 | 27,000 | 1.3, 5.9, 9 | 0.92 | 7.6 | 0.01 |
| | 28 | 26,000 | 1.8, **24.6**, 38 | 0.96 | 8.3 | 28,000 | 1.5, **44.3**, 97 | 0.94 | 7.5 | 0.01 |
| | 31 | 25,000 | 1.0, 2.1, 3 | 0.73 | 6.5 | 27,000 | 0.9, 1.9, 3 | 0.71 | 5.9 | 0.00 |
| `mix-heavy-tail` | 1 | 6,000 | 1.1, 2.3, 6 | 0.59 | 16.3 | 6,000 | 1.0, 2.0, 3 | 0.55 | 15.3 | 0.01 |
| | 2 | 6,000 | 2.0, (230.8), 469 | 0.75 | 20.9 | 6,000 | 1.8, (82.7), 161 | 0.71 | 19.7 | 0.23 |
| | 5 | 6,000 | 1.2, 5.4, 14 | 0.62 | 17.3 | 6,000 | 1.1, 5.5, 18 | 0.59 | 16.4 | 0.07 |
| | 9 | 6,000 | 1.0, 1.8, 2 | 0.56 | 15.4 | 6,000 | 0.9, 1.7, 2 | 0.51 | 14.3 | 0.00 |

## After the lease on logs

Series E asked whether [the lease on logs](leases-on-logs.md) and the other late fixes cost speed. It played plain release builds of cb37366a (*before*) and of a0a84d3e's code (*after*), as clusters of four on sockets, at fixed loads.
It had a fifth machine of the same kind. The two ran at the same time, on 12 vCPUs each, and swapped CPUs after batches 1, 3 and 5. Every run follows.

| Batch | Phones a core | Before: p50, p99, p99.9, ms | µs a message | After: p50, p99, p99.9, ms | µs a message | Taken | Both |
|---|---|---|---|---|---|---|---|
| 1 | 9,000 | 8.4, (90.6), 146 | 19.8 | 8.4, (83.8), 132 | 19.9 | 0.57 | Not held, invalid |
| 2 | 10,000 | 8.4, (69.6), 104 | 18.7 | 9.0, (72.4), 105 | 18.8 | 0.40 | Not held, invalid |
| 3 | 9,000 | 2.6, (98.0), 174 | 20.2 | 2.6, (91.0), 157 | 20.5 | 0.33 | Not held, invalid |
| 4 | 10,000 | 2.2, 5.6, 8 | 18.8 | 2.1, 5.7, 10 | 18.3 | 0.00 | Held |
| 5 | 9,000 | 2.0, 4.3, 6 | 20.4 | 1.9, 4.2, 6 | 20.3 | 0.00 | Held |
| 6 | 10,000 | 2.2, 5.7, 9 | 19.1 | 2.3, 6.2, 9 | 19.0 | 0.00 | Held |

- **No cost shows.** In the six pairs, a message cost from 2.7% less to 1.5% more. In the three valid ones, p99 was from 0.1 ms lower to 0.5 ms higher.
- **The plain build still holds 10,000 on a quiet host**, in both valid runs. So series D's 8,000 was most likely its host's doing.
- The host was busy for the first three batches, which leaves two valid pairs at 10,000 and one at 9,000. That is too few to rule out a cost of a few percent. No run broke a promise.

## WebTransport and the ferry

Three rounds in series A, with the four cases side by side, on loopback and with Moorline's own phones. Every run was valid and within the budget.

```sh
moorline phones workloads/harbor.toml --phones 10000 --duration 20 --workers 1 --threads 3 --webtransport-share 1 \
    -- moorline gateway --datapath udp --no-restart-hints --webtransport --any-origin
testbed/ferry/cost target/release/moorline 50000 0.05
```

| Share on WebTransport | µs a message | Bytes a phone | p50 and p99, ms |
|---|---|---|---|
| 0 | 10.0, 10.3, 10.3 | 5,073, 5,106, 4,882 | 0.9 and 1.9 each time |
| 1 | 10.5, 10.3, 10.4 | 5,289, 5,073, 5,296 | The same |

| On TCP, of 50,000 | The ferry's cores | The gateway's | p99 of all, ms | On TCP: p50 and p99, ms |
|---|---|---|---|---|
| 0 | 0 | 2.17, 2.06, 2.12 | 2.0, 2.0, 2.0 | |
| 2,500 | 0.42, 0.42, 0.42 | 2.14, 2.13, 2.12 | 3.3, 3.4, 3.5 | 2.4 and 4.9, 2.4 and 5.2, 2.4 and 5.3 |

A session costs what a native phone does, within 5% of CPU. The ferry costs [what it did](ferry-cost.md), so it still misses its aim of 0.35. Only Harbor's mix was played, with no large messages.
