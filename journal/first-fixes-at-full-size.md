# The first fixes since 0.3.0, at full size

A model measured 3274f400 (0.3.0) against b9132cd5, and then against fd506bbe.

- A kill no longer gives gaps, and a quiet room replays its two minutes. That costs about 225 MiB a gateway.
- **When a machine dies among 4 or 6 gateways, the slowest room of living gateways' players now waits 1.0 to 2.0 s**, where it waited 0.5 to 0.7. The promise is "about a second at most". fd506bbe does not cure it.
- A surge gives no gaps or timeouts, and a third of the delay. But more handshakes end in a reset, so it still fails the generator's checks.
- A take-over of 50,000 idle sessions freezes for 7 to 14 ms, where it took 2 to 4.

## How

Each of two series had a fresh virtual machine with 32 AMD EPYC cores and 128 GiB. The builds took turns, three runs each. Cells list the runs in order.
All traffic was on loopback. Each gateway was pinned to as many cores as it had workers, and the phones and the probe shared the rest. Settings were the defaults.

```sh
CARGO_PROFILE_QUICK_DEBUG=0 cargo build --locked --profile quick -p moorline-cli
moorline cert && moorline keys create keyring
# Gateway N, from 1, joins the others among the first five. Its zone is N modulo 3.
taskset -c CPUS moorline gateway --listen 127.0.0.1:$((4432 + N)) --metrics 127.0.0.1:$((9100 + N)) --secret-file keyring \
    --workers WORKERS --datapath udp --state-dir state-$N --cluster --no-shared-address --zone z$((N % 3)) --join ADDRESS...
moorline cluster init 127.0.0.1:4433 --secret-file keyring --shards 64
moorline phones workloads/harbor.toml --phones PHONES --duration SECONDS --threads THREADS --cluster --rooms --expect-outages \
    --json phones.json --connect ADDRESS...
# From the ramp's end. Gateway 1 gets SIGKILL at KILL seconds, and is not started again.
testbed/machines/standstill.py moorline 127.0.0.1:4434 127.0.0.1:4435 --seconds $((SECONDS - 1)) --fault-at KILL
```

`THREADS` is the phones' cores less one. The probe has a speaker and a listener in each room, one on gateway 2 and one on gateway 3, and times 20 lines a second.
A room's *wait* is its slowest line from a second before the kill. No line of the probe was lost, repeated or out of order in any run.
*Held* is the largest `held_bytes` of any gateway, and *process* the largest resident size, both sampled each second. *Calm p99* is the median of each second's p99 before the fault.

In the first series the host took 0.5 to 0.7 cores in the first run of 3274f400, and 0.1 to 0.2 in the first of b9132cd5. Otherwise it took at most 0.1.

## One of three gateways is killed

Each has 4 workers and 50,000 sessions. The kill came at 65 s of 80, and for fd506bbe at 126 s of 137. The probe had `--rooms 24`, and `--replay-at` for four rooms of a line a second.

| | 3274f400 | b9132cd5 | fd506bbe, one run |
|---|---|---|---|
| Gaps | 485, 94, 311 | 0, 0, 0 | 0 |
| Other broken promises | None | None | None |
| A quiet room's oldest replay before the kill, s | 11 to 17, 12 to 18, 13 to 18 | All 63 | All 123 |
| The same, 12 s after the kill | 10 to 16, 12 to 22, 12 to 17 | All 77 | Not asked |
| Calm p99, ms | 44, 8, 7 | 30, 9, 8 | 12 |
| The whole run's p99, ms | 307, 110, 123 | 299, 106, 112 | 112 |
| The slowest message, s | 15.2, 13.0, 15.8 | 15.6, 13.3, 16.0 | 15.8 |
| Seconds with p99 over 100 ms | 17, 7, 11 | 16, 7, 14 | 12 |
| Senders back, p50, ms | 931, 740, 705 | 948, 775, 647 | 666 |
| At p99, s | 3.7, 1.7, 1.6 | 2.8, 1.6, 2.1 | 1.9 |
| The last, s | 14.0, 10.4, 10.3 | 11.1, 5.4, 13.5 | 12.1 |
| The slowest room's wait, ms | 787, 711, 689 | 897, 765, 590 | 596 |
| Held before the kill, MiB | 281, 281, 282 | 416, 418, 415 | 417 |
| Held at most, MiB | 301, 306, 285 | 439, 447, 422 | 423 |
| Process, MiB | 874, 869, 868 | 1,102, 1,088, 1,094 | 1,105 |

The generator called the first run of 3274f400 invalid, and counted three idle timeouts in it as the outage's. The runs end 11 to 15 s after the kill, which caps the count of slow seconds.
Delay and recovery show no change beyond the spread. [History by length](history-by-length.md) has the design.

## A machine dies among four or six

A copy now leaves only once its replacement is listed. The probe had 48 rooms and `--quiet-rooms 0`, and each run ended 11 s after the kill.
fd506bbe lets all gateways share the snapshots that rooms wait for, which was meant to help among six and not among four.

| Four gateways of 4 workers and 38,000 sessions | 3274f400 | b9132cd5 | fd506bbe |
|---|---|---|---|
| The kill, s | 35 | 35 | 60 |
| **The slowest room's wait, ms** | 665, 599, 625 | 1,410, 1,186, 1,008 | 1,228, 1,263, 1,169 |
| The median room's, ms | 341, 480, 371 | 1,031, 933, 756 | 661, 952, 234 |
| Rooms of 48 that waited over 1 s | 0, 0, 0 | 25, 19, 3 | 8, 21, 9 |
| Gaps | 35, 31, 45 | 0, 0, 0 | 0, 0, 0 |
| Senders back, p50, ms | 799, 653, 681 | 1,260, 1,033, 945 | 922, 1,077, 1,027 |
| Seconds with p99 over 100 ms | 9, 3, 3 | 7, 3, 3 | 3, 3, 5 |
| Calm p99, ms | 41, 6, 6 | 16, 6, 7 | 9, 9, 9 |
| Held before the kill, MiB | 274, 274, 275 | 410, 407, 406 | 411, 413, 409 |
| Process, MiB | 766, 756, 778 | 967, 961, 959 | 1,010, 992, 982 |
| The probe's "out of touch" lines | 1, 0, 0 | 9, 0, 3 | 2, 7, 0 |
| The generator's own lag, p99, ms | 81, 12, 21 | 70, 44, 11 | 20, 21, 22 |

| Six gateways of 3 workers and 25,000 sessions | 3274f400 | b9132cd5 | fd506bbe |
|---|---|---|---|
| The kill, s | 35 | 35 | 80 |
| **The slowest room's wait, ms** | 664, 577, 534 | 1,697, 1,187, 1,595 | 1,266, 1,353, 1,972 |
| The median room's, ms | 545, 484, 439 | 283, 844, 721 | 808, 792, 1,382 |
| Rooms of 48 that waited over 1 s | 0, 0, 0 | 10, 10, 23 | 17, 14, 27 |
| Gaps | 15, 1, 14 | 0, 0, 0 | 0, 0, 0 |
| Senders back, p50, ms | 909, 662, 620 | 999, 1,007, 1,072 | 1,125, 1,102, 1,480 |
| Seconds with p99 over 100 ms | 27, 4, 4 | 4, 4, 4 | 6, 4, 4 |
| Calm p99, ms | 98, 7, 7 | 43, 8, 8 | 25, 8, 18 |
| Held before the kill, MiB | 269, 269, 269 | 319, 307, 303 | 398, 396, 397 |
| Process, MiB | 700, 714, 730 | 923, 967, 895 | 775, 797, 785 |
| The probe's "out of touch" lines | 0, 0, 0 | 3, 0, 0 | 35, 11, 13 |
| The generator's own lag, p99, ms | 95, 34, 15 | 67, 40, 26 | 29, 21, 16 |

No other promise was broken. Before the kill, no line of the probe took over 55 ms. What these tables do not show:

- **The cause was not traced.** It fits a wait for the recruit's copy: among three gateways, where nobody is recruited, the wait stayed under 0.9 s.
- **What fd506bbe gains by itself.** Among six, the history was full only in its runs, which held 30% more. They were also in the second series, with no run of 3274f400 in these two scenes.
- **The generator called every one of these runs invalid**, on all three builds. Its reasons were not kept, but its own lag was high. The probe shared its cores, so some of each wait may be the probe's.
- Why players on living gateways said "out of touch" more often. The probe counts those lines as `redials`, but records neither their time nor whether a dial followed. Among three it counted 0, 0, 0 on 3274f400, 2, 1, 0 on b9132cd5, and 0 on fd506bbe.
- A real network, where copies are slower than on loopback.

## A surge

`workloads/surge.toml` for 35 s, on three gateways of 2 workers and 16,000 sessions, with no kill, probe or `--expect-outages`. Phones send eight times as much for 15 s.

| | 3274f400 | fd506bbe |
|---|---|---|
| Gaps | 93, 623, 117 | 0, 0, 0 |
| Connections that timed out | 255, 86, 332 | 0, 0, 0 |
| **Handshakes that ended in a stateless reset** | 30, 41, 47 | 112, 164, 158 |
| p50, s | 1.5, 1.5, 1.1 | 1.3, 1.1, 1.4 |
| Rooms' p99, s | 16.4, 13.2, 15.0 | 5.5, 3.7, 4.7 |
| The slowest message, s | 22.8, 18.4, 20.7 | 10.2, 6.4, 7.7 |
| Seconds with p99 over 100 ms | 23, 22, 22 | 17, 17, 18 |
| Held at most, MiB | 564, 546, 532 | 571, 505, 601 |
| Process, MiB | 918, 945, 910 | 890, 865, 919 |
| The generator's own lag, p99, ms | 29, 19, 6 | 6, 9, 5 |

The generator found a broken promise in all six runs, and called all six invalid. On fd506bbe the resets are its only counted fault. They were not traced.

## A take-over of idle sessions

Each idle handler is now saved again in the freeze. A lone gateway of 4 workers had 50,000 sessions of `workloads/quiet.toml` for 15 s.
At 5 and 10 s the same build was started with `--take-over`. The freeze is from the log's "handed over".

| | 3274f400 | fd506bbe |
|---|---|---|
| The first freeze, ms | 4.2, 2.3, 2.1 | 13.4, 11.8, 14.3 |
| The second, ms | 2.0, 2.0, 1.7 | 7.7, 8.3, 7.5 |
| p99, ms | 1.3, 1.4, 1.5 | 1.5, 1.4, 1.4 |
| The slowest message, ms | 23, 18, 17 | 28, 27, 26 |
| The first process, MiB | 258, 258, 260 | 270, 270, 272 |

Every run was valid and kept every promise. A take-over under Harbor's load was not measured.
