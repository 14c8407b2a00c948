# Figures of 0.1.0

This was the page on performance until [0.2.0's speed work](speed-of-0.2.0.md) was measured. It has the last comparison with other stacks.

On 2 cores, `moorline gateway` holds 3.0 times quiche's phones when it sends by AF_XDP and quiche uses sockets. With both
on sockets it holds 2.8 times as many. A phone takes a tenth of the memory. **The aim of five times is missed.**

**Expect about 5% fewer phones than below.** These figures are from before 0.1.0, which took [5 to 7% more CPU](cost-of-the-fixes.md).
In [alternating runs](cost-of-0.2.0.md), 0.2.0's gateway was level with 0.1.0's in CPU, packets, memory and delay.
On the async handles, a run with two deploys takes [a sixth less CPU](handles-speed.md), and a deploy's worst wait is a third as long or less.

*Within budget* means p99 delay within 10 ms, p99.9 within 50 ms, and nothing wrong, lost or stalled. *Guided* builds come from
`scripts/build-release`, and *default* ones from `cargo build --release`. Cells give the median, then the range.
[The journal](capacity.md#with-guided-peers) has every run.

## Phones held

| path | gateway | phones held | runs within budget there; at 6% more | µs a message |
|---|---|---|---|---|
| Virtual wire | Moorline, guided, AF_XDP | **52,800** | 2 of 2; 2 of 4 | 7.8 (7.7 to 7.9) |
| | An earlier build, sockets | 35,800 | 3 of 4; 1 of 4 | 11.6 (11.1 to 12.0) |
| | quiche, guided, sockets | 17,700 | 3 of 3; 0 of 3 | 22.1 (21.6 to 22.4) |
| Loopback, sockets | Moorline, guided | **49,800** | 2 of 3; 1 of 2 | 8.7 (7.8 to 8.8) |
| | Moorline, default | 41,800 | 2 of 3; 1 of 2 | 9.9 (9.9 to 10.4) |
| | The earlier build | 44,300 | 3 of 4; 1 of 4 | 9.8 (9.2 to 9.9) |
| | quiche, guided | 18,000 | 3 of 3; 1 of 4 | 21.8 (21.2 to 22.4) |

AF_XDP holds 1.47 times the earlier build's phones, so **the target of 1.6 is missed**. quiche takes 2.8 times the guided build's CPU
a message on the wire, and 2.5 times on loopback. It has the lower median delay, because a busy Moorline worker [lets work gather](../docs/architecture.md).

At 85 to 90% of the guided build's capacity, p99.9 is 5 ms (3 to 10) with AF_XDP, and 3 ms (2 to 3) on loopback.

With one worker on the wire, guided builds, and `moorline phones` as the load:

| phones held | Moorline, AF_XDP | quiche, sockets | s2n-quic, AF_XDP |
|---|---|---|---|
| As above | 32,500, at 5.6 µs | 9,700, at 18.3 µs | 9,300, at 19.4 µs |
| Phones without the ACK-frequency extension | 24,000 or more | 9,700 | |
| A 40 ms path | 24,000 or more | 4,600, and more failed for a cause other than delay | |

At the next load after 24,000, which was 33,900, the load generator was the limit.

## The cost of a message

30,000 phones on loopback, nine runs each, all within budget:

| build | µs a message | KB a phone | p50, ms | p99.9, ms |
|---|---|---|---|---|
| Guided | 9.9 (9.4 to 10.3) | 4.1 (3.9 to 4.2) | 0.73 | 2.0 (1.9 to 4.3) |
| Default | 11.0 (9.5 to 11.3) | 4.1 (3.9 to 4.2) | 0.81 | 2.3 (1.9 to 2.6) |
| The earlier build | 10.3 (9.8 to 10.7) | 4.1 (4.1 to 4.2) | 0.86 | 2.6 (2.2 to 3.2) |

Run for run, the guided build takes 5% less CPU than the earlier one (1.5 to 8), and **the default build 5% more** (-4 to 9).
**The target of 7% less is missed** by both. Memory is taken before churn, which [raises it](earlier-figures.md#full-length-runs-and-soaks).

## Other workloads

With 4 workers, in three to five runs:

| workload | guided | default | guided, AF_XDP |
|---|---|---|---|
| `bulk`: CPU, of MsQuic's on sockets | 0.68 (0.67 to 0.70) | 0.74 (0.71 to 0.74) | 0.73 (0.72 to 0.75) |
| `handshakes`: CPU, of guided quiche's | 0.69 (0.69 to 0.70) | 0.77 (0.76 to 0.77) | |
| `handshakes`: median time, of guided quiche's | 1.6 (1.5 to 1.6) | 1.7 (1.7 to 1.8) | |
| Broadcasts to 30,000 phones on the wire: p99, ms | **18.5** (17.5 to 19.9) | | **12.8** (10.7 to 13.2) |

**Broadcasts miss the budget** on both datapaths.

## Method

- **Machine.** One virtual machine with 32 vCPUs of an AMD EPYC (family 25), whose host has other tenants. Its speed drifted
  by up to a fifth, so compared gateways ran at the same time on separate cores.
- **Load.** The *referee*, an independent load generator built on quinn, plays [`harbor`](../crates/moorline-cli/LOAD-TESTING.md#workloads) and checks every byte.
  Each gateway has 2 pinned workers. A run measures 6 s, and longer runs may hold fewer phones.
- **Phones held.** The load rises 6% after a run within budget, and falls 6% after any other, for 9 to 13 runs.
  The figure is the highest load that was run twice or more and mostly held, so it is good to about one step.
- **The wire** is a veth pair, where all busy time of the gateway's cores counts. **No real NIC was used.**
- **AF_XDP is compared with others on sockets.** On some such machines a resident BPF hook adds about 9% to Moorline's CPU on sockets,
  3.5% to quiche's and nothing to AF_XDP's. That would flatter AF_XDP's ratios.
- **The peers.** quiche held the most of [four stacks](earlier-figures.md#capacity). All fault memory in ahead as Moorline does.
  Their Rust code is guided on the same training workloads, and their C code, which is all of MsQuic, is not.

The referee is not in this repository. These commands use `moorline phones`, which plays the same workloads and reports the same fields.
The first [searches by bisection](../testbed/bench/README.md).

```sh
testbed/bench/compare-all
moorline phones workloads/harbor.toml --phones 30000 --duration 6 --workers 2 -- moorline gateway
```

## Beside quinn

```sh
cargo run --release --manifest-path testbed/Cargo.toml -p bench-handles
```

It times one connection through the async handles, with client and server in separate processes. These are medians of three
rounds, on 7 cores of a busy machine. Each cell has tokio's current-thread runtime, then its multi-thread one, and is bold where Moorline is behind.

| shape | Moorline | quinn |
|---|---|---|
| Fetch 100 KiB, warm, 50 ms away: ms | 61, 61 | 89, 89 |
| Fetch 1 MiB, likewise: ms | 62, 62 | 98, 101 |
| `open_bi`, ready at the first poll: µs | **0.43, 0.41** | 0.29, 0.29 |
| Request and reply, p50: µs | **133**, 130 | 117, 136 |
| 16 callers: thousands a second | **71**, 49 | 109, 31 |
| 32 datagrams in flight: thousands a second | **177, 193** | 226, 224 |
| One bulk stream: both ends' CPU seconds for 1 GB | 2.5, 2.5 | 2.9, 6.9 |
| A request every 20 ms: the client's wake-ups for each | 2.4, 3.5 | 2.4, 3.7 |
| Head, body and `finish`: packets | 1.0, 1.0 | 1.1, 1.1 |

[The journal](beside-quinn.md) says what is known of each gap. With `workloads/datagrams.toml` at 16,000 phones,
the gateway returns 281,000 datagrams a second with a p99 of 2.0 ms. `harbor_async` is over budget there.

Through the async handles a phone takes 9.8 KB, and 76,000 phones on 4 workers are over budget, with a p99 of 22 to 40 ms.

