# The figures of 0.3.0

## The problem

The README's headline lacked quiche, and its figure for AF_XDP was 0.2.1's, from another host. So its rows could not be compared.

## Method

Release builds of 0acfb261 and 5c980406 (0.2.1) played `harbor.toml` as root, in runs of 30 s, against the independent generator. quiche is [`gateway-quiche`](../testbed/bench/README.md), with the `peers` profile. No build was profile-guided.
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
