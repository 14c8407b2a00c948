# Load runs of earlier code

These were made before the scheduler, groups and the worker as a task, and have not been repeated. Except in the fleet lab, each is one run over loopback
on a busy 32-core AMD EPYC virtual machine, with default settings. Every run kept all promises.

## The phones' own cost

```sh
taskset -c 14-31 moorline phones workloads/harbor.toml --duration 15 --threads 6 --gateway-cpus 28-31 -- moorline gateway
taskset -c 14-31 moorline phones workloads/quiet.toml --duration 15 --threads 10 --workers 8 --ramp-window 512 \
    --gateway-cpus 24-31 -- moorline gateway
```

| workload | phones | phones' cores | phones' memory | send lag p99 |
|---|---|---|---|---|
| `harbor` | 50,000 | 3.3 | 0.44 GB | 1.4 ms |
| `quiet` | 500,000 | 3.1 | 3.5 GB | 4.1 ms, so not `valid` |

These are of release 0.1.0. Connecting the 500,000 took 35 s.
[Earlier figures](earlier-figures.md) has the gateway's delay and cost on these workloads.

## 40 gateways

```sh
taskset -c 14-31 moorline fleet workloads/harbor.toml --gateways 40 --phones 1000 --duration 20 --threads 8 --gateway-cpus 22-31
```

Two gateways were killed and two paused, with 177,000 messages delivered a second. Nothing was wrong, stalled or
hung, and there was no audit repair. All 1,973 connections to the killed gateways ended by stateless reset, and 99%
of their phones were back 1.1 s after each restart. A gateway used 0.17 cores and 29 MiB on average. Delay was
0.9 ms at p50 and 4.1 ms at p99, and the 2 s pauses set its maximum. This run and those below are single runs of a release
build of `26a0d18`, on an EPYC of family 26.

## A gateway's cost does not grow with the fleet

```sh
taskset -c 14-31 moorline fleet workloads/harbor.toml --gateways 400 --phones 50 --duration 15 --kills 0 --pauses 0 \
    --threads 6 --gateway-cpus 20-31
```

| gateways | cores each | resident MiB each | delay p99 |
|---|---|---|---|
| 4 | 0.028 | 21 | 0.8 ms |
| 40 | 0.024 | 22 | 0.9 ms |
| 400 | 0.017 | 22 | 2.0 ms |

At this load a gateway's CPU goes mostly on waking up, which is cheaper on cores that are already busy.

## Overload from messages

```sh
taskset -c 14-25 moorline phones workloads/surge.toml --phones 10000 --threads 10 --workers 2 --gateway-cpus 24-25 -- moorline gateway
```

| phones | delay p99 | longest delay | longest for a tick | newcomers refused | peak MiB |
|---|---|---|---|---|---|
| 5,000 | 2.9 ms | 11 ms | 6 ms | 0 | 67 |
| 10,000 | 1.3 s | 3.5 s | 52 ms | 3,799 | 141 |
| 20,000 | 4.2 s | 12.8 s | 2.8 s | 8,472 | 275 |

The 2 cores carry the 15 s surge of 5,000 phones, and not the others. Every stream advanced, and delay was normal again within 2 s of
the surge's end.

## What the options cost

```sh
cargo bench -p moorline --bench features --profile quick
```

It times one connection over loopback, through the async handles at both ends, with one worker each. These are the
medians of two runs, built without link-time optimisation, on 14 cores of an AMD EPYC virtual machine that were busy with
other work. So compare the rows with each other. [Earlier figures](earlier-figures.md) has the figures under load.

| Datagrams echoed | 16 bytes | 1,100 bytes |
|---|---|---|
| One | 0.39 ms | 0.40 to 0.45 ms |
| 32 at once | 2.1 to 2.2 ms | 2.2 to 2.3 ms |

| Connecting, and a 16-byte echo | 415-byte certificate | 8,700-byte certificate |
|---|---|---|
| Full handshake | 2.7 ms | 4.9 to 5.0 ms |
| Resumed | 2.2 to 2.4 ms | 1.4 to 2.5 ms |

| A stream echoed | 16 bytes | 16 MB, making and checking it included |
|---|---|---|
| ECN off | 0.38 to 0.45 ms | 140 to 165 ms |
| ECN on | 0.36 to 0.55 ms | 135 to 154 ms |

On one connection, ECN costs less than the runs differ.

## The fleet lab

[Its README](../testbed/fleet_lab/README.md) has the commands. Each phone has 4 echoes and a tick a second (no ticks where clocks differ), with some requests and
downloads, and changes address every 10 s. In the scenarios below, gateways also rotate reset keys every
2 s, update packet keys every 200 packets and move 200 connections a second. A scenario fails on any wrong
byte, stall or audit repair, and unless exactly the expected connections end, for the expected cause.

| scenario | phones | what is done | outcome |
|---|---|---|---|
| `kill` | 8,000 | One gateway gets SIGKILL, leaves the balancer 1 s later, and is back after 3 s. | Its 1,991 phones were reset, and 99% were back 1.3 s after the restart. No other connection ended. |
| `kill_preferred` | 400 | The same, with `--preferred-address`. | Its 104 phones were reset. No other connection ended. |
| `loss` | 8,000 | It stays away for 38 s. | Its 1,991 phones timed out. No sibling sent a reset. |
| `roll` | 8,000 | The secret is replaced twice, one gateway at a time, with clocks an hour apart. | No connection ended and no reset was sent. Delay p99 3.0 ms, worst 54 ms. |
| `roll_and_kill` | 8,000 | Halfway through each step a gateway is killed, and returns with its clock moved an hour. | All 7,737 of their connections ended by reset, and no other ended. |
| `deploy` | 6,000 | A rolling deploy by drains. | All 9,717 closes were explicit. Drains took 1.3 to 1.5 s. Delay p99 2.4 ms, worst 8 ms. |

Until the balancer drops a dead gateway, the phones that it was forwarding for stall too: for up to 1.7 s
in these runs. Other scenarios show that a phone's largest packets fit an envelope (`full_packets`), that misaddressed
and made-up envelopes are dropped and counted (`miswired`), and that dead siblings cost only their own phones
(`dead_siblings`). `frozen_disk` restarts a gateway whose state directory is frozen.

These figures are from single runs of earlier releases on an AMD EPYC virtual machine, with 4 gateways of 2 unpinned workers.
Gateways and phones shared 6 to 18 cores, so delays include the phones' own lag.

The cost of forwarding and `--preferred-address`, with 16,000 phones on 4 gateways:

| scenario | datagrams forwarded | gateways' CPU | delay p50 | delay p99 |
|---|---|---|---|---|
| `still`: no phone changes address | none | 1.60 cores | 0.8 ms | 1.8 ms |
| `forwarding`: each does every 10 s | 70% | 2.82 cores | 1.4 ms | 2.7 ms |
| `preferred`: the same, with `--preferred-address` | under 0.1% | 2.08 cores | 0.9 ms | 2.1 ms |

The last two rows differ by about 7.5 µs for each forwarded datagram, the lab's virtual links included. The first is
cheaper still, since phones that migrate send half as many datagrams again. In a fleet of N gateways, a phone that has
migrated lands on a sibling N − 1 times in N, and stays on the detour.

In a quick deploy by drains over 4 gateways, the last held 2.4 times its share before its turn.

## Phones that never read

```sh
taskset -c 18-31 moorline phones workloads/non-readers.toml --threads 6 --workers 3 --gateway-cpus 29-31 -- moorline gateway
```

5,000 phones ask for about 5 GB in 40 s and read none of it. The gateway reset 17,491 of their streams and refused
no new connection. The other 10,000 phones had a delay of 6.7 ms at p99 and 15 ms at p99.9, in one run of the `quick` profile.

The process peaked at 1,204 MiB on the default budget of 1 GiB. Beside the stream buffers, that is 137 MiB of
connections, and what the allocator keeps, which gives back only whole huge pages. With `MIMALLOC_ALLOW_THP=1` in the
gateway's environment it splits them, which has saved 84 MiB.
