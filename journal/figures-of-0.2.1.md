# The figures of 0.2.1

This was its page on performance, so "today" means 0.2.1.

On 2 cores, `moorline gateway --datapath xdp-both` holds **54,800 phones** of [`harbor`](../crates/moorline-cli/LOAD-TESTING.md#workloads), and 35,200 on plain sockets.
One gateway costs what 0.2.0 does, and **a cluster costs more**. [The journal](cost-of-the-bug-round.md) has every run, with its commit and command.

## Phones held

A load is *held* if two runs of 30 s at it or above, in one series, have p99 delay within 10 ms, p99.9 within 50 ms, and nothing wrong, lost or stalled. A star means that another run failed or was invalid.

| `harbor`, 2 workers | today | 0.2.0, beside it |
|---|---|---|
| `xdp-both` | **54,800**\* | 47,300\* |
| Sockets | **35,200**\* | 35,200\* |

Loads were 5% apart, and each figure is the better of two series. Today's code held 54,800 in three of six runs, and 35,200 in four.
**The first row shows no gain**: the host disturbed 0.2.0's runs more, and the same 0.2.0 [held 57,500 at its release](#capacity).

## Costs

Medians of three runs of `harbor`. Bold is worse than 0.2.0 by over 5%.

| | | today | 0.2.0, beside it |
|---|---|---|---|
| 54,800 phones, 2 workers, `xdp-both` | CPU a message | 7.5 µs | 7.5 µs |
| 35,200 phones, 2 workers, sockets | The same | 12.1 µs | 12.0 µs |
| 15,000 phones, 1 worker, `xdp-both` | Memory a phone, before and after churn | 4.2, 6.0 KB | 4.4, 5.9 KB |
| 50,000 phones, 4 workers, loopback | Cores | 2.35 | 2.31 |
| | Delay, median and p99 | 0.71, 1.48 ms | 0.70, 1.47 ms |
| A cluster of four, each with 4,000 phones and 2 workers, loopback | Cores | **2.13** | 2.00 |
| | Rooms' delay, median and p99 | **3.6, 5.8 ms** | 2.0, 3.8 ms |
| | Memory a phone | **10.3 KB** | 8.1 KB |

```sh
moorline fleet workloads/harbor.toml --cluster --gateways 4 --workers 2 --phones 4000 --duration 20 --kills 0 --pauses 0
```

## Deploys

50,000 phones on 4 workers played for 35 s through a take-over from 0.2.0 and one back, with frequent key changes and moves between workers.
Nothing was wrong, stalled, closed, reset or refused. **Every run missed the 10 ms at p99.**

| range of three runs, ms | to today's code and back | 0.2.0 throughout |
|---|---|---|
| Freeze | 60 to 90 | 43 to 130 |
| p99 delay | 24 to 35 | 14 to 39 |
| The slowest message | 125 to 150 | 113 to 216 |

## Overload

These are cases of [`testbed/known/run`](../testbed/known/README.md), in its `quick` builds on 8 CPUs each. Bold passes the bound of 3 s, or the budget.

| range of three runs | today | 0.2.0, beside it |
|---|---|---|
| `quota`, a quarter of the CPU needed: longest wait, s | **9.5 to 9.9** | **7.0 to 8.3** |
| `halls`, large and loud rooms: the same | 2.3 to 2.8 | **3.0 to 3.2** |
| `hopping`, a new port each second: the same | 2.1 to **3.3** | 2.3 to **3.4** |
| `memory`: growth on a budget of 256 MiB | **362 to 365** | **364 to 370** |

## Method

- **Machine.** Virtual machines with 32 vCPUs of an AMD EPYC, on a shared host. The builds took turns. Runs on the veth pair, and those of overload, went side by side on separate cores.
- **Builds.** `cargo build --release`. `scripts/build-release` saved about a tenth of the CPU when last measured.
- **Load.** An independent generator built on quinn checks every byte. It is not in this repository, but [`testbed/bench/compare`](../testbed/bench/README.md) searches for capacity with `moorline phones`. The cluster and overload use Moorline's own phones.
- **Network.** A veth pair, where all busy time of the gateway's cores counts. Deploys, overload and the rows that say so use loopback. **No real NIC was used.**
- **Limit.** Runs with over 60,000 phones for each worker need a higher [`--max-connections-per-worker`](../docs/limits.md#overload).

## Figures of 0.2.0

**Nothing from here on was measured on today's code.** These are 0.2.0's figures from its release, or older ones where a row says so. Unless a row says otherwise, 0.1.0 has `--datapath xdp` and 0.2.0 `xdp-both`.

### Capacity

By AF_XDP 0.2.0 held 1.36 times what 0.1.0 held, so **the aim of twice was missed**. [The journal](last-figures-of-0.2.0.md) has every run.

| | workers | 0.1.0 | 0.2.0 | ratio | aim | quiche, on sockets |
|---|---|---|---|---|---|---|
| `harbor` | 2 | 42,400\* | **57,500**\* | 1.36 | 2.0 | |
| `harbor`, `xdp` | 2 | 40,400\* | **51,600** | 1.28 | | |
| `harbor`, sockets | 2 | 31,200 | **35,200**\* | 1.13 | 1.4 | 12,700 |
| `mix-large` | 1 | 8,000 | **11,700** | 1.46 | 1.6 | |
| `mix-requests` | 1 | 10,000\* | **16,700** | 1.67 | 1.6 | 5,400\* |
| `mix-streams` | 1 | 11,500 | **16,300** | 1.42 | 1.6 | |
| `mix-rooms` | 1 | 10,300 | **19,400** | 1.88 | 1.6 | |
| `mix-ticks` | 1 | 12,900 | **17,100** | 1.33 | 1.6 | |
| `mix-uplink` | 1 | 8,400\* | **12,600** | 1.50 | 1.6 | |
| `mix-heavy-tail` | 1 | 12,000\* | **17,500**\* | 1.46 | 1.6 | |

Loads were 5% apart. The first and third rows are the release's own. The other figures are from [a slightly earlier build](figures-of-0.2.0.md), and on a busier host three mixes held 5 to 9% less.

### At equal load

Medians of three runs, on one worker. Bold is worse than 0.1.0 by over 5%.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| `harbor`, 15,000 phones: CPU a message | 10.1 µs | 7.5 µs |
| Its median delay | 1.03 ms | 0.86 ms |
| Its packets a message, in and out | 0.51, 1.08 | 0.52, 1.08 |
| Its memory a phone, before and after churn | 4.05, 6.0 KB | **4.34**, 6.3 KB |
| The same on `mix-requests` | 4.5, 6.5 KB | **5.1**, 6.8 KB |
| The same on `mix-ticks` | 4.89, 7.0 KB | **5.14**, 7.0 KB |
| Packets on `mix-rooms` | 0.31, 1.02 | **0.33**, 1.02 |
| A short visit's CPU, and its handshake's time | 345 µs, 0.79 ms | 336 µs, 0.77 ms |
| A 4 MB download | 18.8 ms | 18.2 ms |

On sockets with 6,000 phones, quiche took eight times 0.2.0's memory. Its median delay was 6% shorter, its handshakes 18%, and its downloads 31%.

### Mobile paths

These use sockets.

| workload | 0.1.0 | 0.2.0 |
|---|---|---|
| `cellular`, 2% loss: tick p99 / p99.9 | 53 / 78 ms | 53 / 77 ms |
| `deep-buffer`: tick p50 / p99, download | 17 / 48 ms, 6.7 s | 17 / 48 ms, 6.7 s |
| `reordering`, `radio-loss`: download | 1.13, 1.42 s | 1.13, 1.43 s |
| `large-messages`: p99 | 145 ms | 144 ms |

### Beside quinn

```sh
cargo run --release --manifest-path testbed/Cargo.toml -p bench-handles --bin bench-handles
```

It times one connection through the async handles, on tokio's current-thread runtime and then its multi-thread one. Bold is where Moorline is behind.

| median of three, with thin LTO | Moorline 0.2.0 | quinn |
|---|---|---|
| Request and reply: µs | **202**, 173 | 192, 189 |
| 16 callers: thousands a second | 79, 32 | 68, 25 |
| Both ends' CPU for each, on one thread: µs | **20** | 17 |
| 32 datagrams in flight: thousands a second | 175, 152 | 162, 133 |
| `open_bi`: µs | **1.31, 1.40** | 0.34, 0.44 |

On one core with sockets, 0.2.0's handles held 14,300 phones of `harbor`. That is about 80% of what handlers held, in 4 KB more each.

### Other subjects

| subject | last figure |
|---|---|
| A broadcast to 500,000, 12 workers | [470 ms](fan-out.md) at p99 |
| A deploy from 0.1.0 under 50,000 phones on 4 workers | The worst delay was [137 to 233 ms](cost-of-0.2.0.md). |
| Other stacks, restarts, floods, quiet phones and soaks | [Earlier figures](earlier-figures.md) |
