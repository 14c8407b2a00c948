# Seven mixes beside `harbor.toml`

## The problem

A [prototype](prototypes.md) held 1.8 times the phones on `harbor.toml`, and 1.1 to 1.3 times on two mixes that it had not seen. Speed work that is judged by one
workload fits itself to that workload. The older files in `workloads/` mostly press on one limit, such as 100 streams or rooms of thousands. The mixes are ordinary games of other kinds.

## The mixes

Each has 10,000 phones and `harbor.toml`'s churn for each phone, and takes about half of two cores. The referee and `moorline phones` both play them.

| `workloads/` | what it has that `harbor.toml` lacks |
|---|---|
| `mix-large` | Moves, requests and snapshots of 1.5 to 16 KB |
| `mix-requests` | Four requests a second, each on a new stream |
| `mix-streams` | 12 or 40 streams a phone, all in use |
| `mix-rooms` | Rooms of 10 to 400, with everybody or four members speaking |
| `mix-ticks` | A snapshot every 30 ms |
| `mix-uplink` | 17 messages up for each one down |
| `mix-heavy-tail` | Rates so uneven that a hundredth of the phones send over a third of the messages |

Harbor has no message that goes only up, and an echo returns every byte. So `mix-uplink` sends to rooms of one. Nobody receives those bytes, so nobody checks them.
The rates and sizes are our estimates. With `--phones`, `mix-heavy-tail` draws other rates, so its load is not in proportion.

## What they cost

```sh
moorline phones workloads/mix-rooms.toml --phones 10000 --duration 12 --workers 2 --threads 5 --gateway-cpus 0-1 -- moorline gateway
```

Default release builds on loopback, under 0.1.0's phones. These ran in [the second series](cost-of-0.2.0.md#the-second-series), whose host was short of CPU, most of all at first.
Every run kept its promises. 0.1.0's first round was invalid, and so were the first new runs of `mix-large` and `mix-ticks`. The rest were valid and within budget.
A *message* is a delivered one, but in `mix-uplink` a sent one. Columns with no release are of the last new run.

| | thousands a second sent, delivered | packets a message in, out | µs a message, 0.1.0 | µs a message, `1787ea86` | user µs | µs a packet | p50, p99 ms |
|---|---|---|---|---|---|---|---|
| `harbor` | 14.6, 44.9 | 0.55, 1.05 | 16.7, 16.7, 15.9 | 17.1, 17.1, 14.9 | 7.1 | 9.3 | 0.94, 1.74 |
| `mix-large` | 15.0, 26.3 | 3.01, 3.75 | 42.2, 41.5, 36.3 | 42.4, 42.1, 35.4 | 18.3 | 5.2 | 1.40, 2.82 |
| `mix-requests` | 39.2, 39.3 | 2.17, 1.26 | 23.9, 23.8, 21.8 | 24.5, 23.3, 20.2 | 10.4 | 5.9 | 0.98, 1.86 |
| `mix-streams` | 33.7, 68.7 | 0.97, 0.85 | 14.8, 15.2, 13.3 | 15.3, 14.2, 11.9 | 6.1 | 6.5 | 0.98, 1.88 |
| `mix-rooms` | 2.5, 67.3 | 0.62, 1.01 | 13.5, 13.8, 12.9 | 13.8, 14.0, 12.2 | 5.5 | 7.5 | 1.62, 4.25 |
| `mix-ticks` | 17.1, 84.3 | 0.28, 1.00 | 12.3, 12.3, 10.3 | 12.5, 12.4, 10.5 | 4.2 | 8.2 | 0.81, 1.70 |
| `mix-uplink` | 85.3, 5.1 | 1.12, 0.49 | 9.7, 10.2, 8.9 | 10.1, 9.8, 8.3 | 4.2 | 5.2 | 1.01, 1.89 |
| `mix-heavy-tail` | 31.6, 64.2 | 0.94, 1.08 | 15.9, 16.1, 14.4 | 16.2, 14.7, 12.8 | 6.1 | 6.3 | 1.00, 1.90 |

These workers are under half full, so fixed costs weigh more than at capacity: `harbor.toml` takes 10 µs with two and a half times the phones on each worker.

## Where the time goes

Percent of the busy samples on the gateway's CPUs, by `perf record -F 499` for 6 s of the first or second new run. That is about 2,500 samples, so a figure of 3 is good to about 0.7.
Inlined code counts with its caller. A blank was not among that mix's first sixteen symbols.

| | harbor | large | requests | streams | rooms | ticks | uplink | heavy-tail |
|---|---|---|---|---|---|---|---|---|
| The kernel | 48 | 49 | 44 | 44 | 54 | 51 | 45 | 49 |
| `Connection::step` | 4.5 | 3.2 | 3.9 | 3.6 | 4.4 | 4.8 | 1.6 | 4.3 |
| `Partition::serve` | 3.4 | 2.1 | 2.8 | 3.3 | 4.7 | 4.6 | 1.9 | 3.0 |
| `Partition::receive` | 2.4 | 2.3 | 3.7 | 2.8 | 1.6 | 1.7 | 4.8 | 2.0 |
| `Connection::receive_frame` | 2.1 | 2.3 | 2.1 | 2.9 | 1.3 | 1.1 | 3.2 | 1.8 |
| `memmove` | 1.8 | 3.5 | 2.3 | 2.5 | 1.1 | 2.3 | 1.7 | 1.9 |
| `Connection::next_with_move` | 1.2 | | 1.7 | 1.2 | 1.2 | 1.0 | 1.4 | 1.5 |
| `Partition::deliver` | 0.8 | 0.6 | 1.2 | 0.9 | 0.7 | | 2.2 | 0.6 |
| `Handler::on_data` | | | | 1.5 | | | 2.1 | |
| `Subscription::supply_up_to` | 0.6 | | | | 1.4 | | | 1.2 |
| The allocator's symbols | | 2.5 | 0.9 | 1.8 | | 0.8 | | |

## What this says for speed work

- **Every profile is flat.** No symbol of ours has 5%, and the same five lead nearly everywhere. So no mix has a hot spot to fix by itself.
- **The kernel has about half on sockets.** Even with no user time at all, a message would cost only half as much.
- **A request on a new stream takes 3.4 packets**, of which 2.2 come from the phone. Fewer packets may gain more there than faster code.
- **`mix-rooms` has the longest tail**, with 41% of the CPU in use. It is the first place to look for the tail that comes before the CPU is full.

Not measured: each mix's capacity, the wire, AF_XDP and guided builds.
