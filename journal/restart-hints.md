# Restart hints

## The problem

A restarted gateway can reset a phone only when that phone sends something, and a quiet phone sends
every 10 s. All four peer stacks need 9.5 s to get 99% of 15,000 phones back, and so did we.

## What was built

`moorline/src/hints/`. Each slot has a 64-byte record: both addresses, the ID that the phone sends to,
and a checksum. The next server on that address reads the file once it holds the address's lock, and
gives each record to `Partition::reset_from_hint`. That derives the token and refuses any ID that is
live or not ours, so the file holds no keys and a wrong record costs only time.

- **Each process writes a new file.** Reusing one would overwrite old hints with new connections before
  they were sent. Old files are deleted after the replay, so a second crash during it loses nothing.
- **Each process holds a lock on its file.** The address's lock is per network namespace and `/dev/shm`
  is not, so two live gateways can have one address and one directory.
- **Every reset is sent twice**, in two passes half a second apart, in case one is lost.

## Does it pay?

`referee restart.toml --phones N --gateway-cpus 28-31 --workers 4 -- moorline gateway`, with and without
`--no-restart-hints`. Release build, one run each, on a 32-vCPU EPYC guest whose other cores were busy
with builds. Seconds from the restart until that share of the phones was back in service:

| phones | hints | 50% | 99% | 100% | refusals |
|---|---|---|---|---|---|
| 15,000 | off | 2.3 | 9.7 | 10.0 | 0 |
| 15,000 | on | 0.8 | **1.8** | 2.3 | 0 |
| 30,000 | on | 1.3 | 4.0 | 6.0 | 1,912 |
| 50,000 | off | 3.5 | 15.7 | 23.5 | 40,060 |
| 50,000 | on | 3.2 | 12.6 | 20.8 | 59,561 |
| 50,000 | on, with the balancing below | 3.3 | 12.6 | 13.6 | 52,570 |

The last two runs were invalid, because the referee's own lag passed its limit. In all, the old connections
ended by reset and none by timeout. Hints stay, on by default.

At 50,000 phones on 4 workers the time is set by CPU. "The rush" below has the current figures.

## Balancing during the rush

At 50,000 phones p50 stayed at 2 ms while p99 passed 1 s, which pointed at one worker falling behind. The
balancer could not see that: handshakes take all spare time, so every worker reported a full load. Load now
leaves out handshakes done in spare time, and a worker whose work waits 20 ms counts as busier. In one run
each, socket drops fell from 133,445 to 4,739, and messages more than 1 s late from 91,385 to 219. The run at
30,000 phones has this too.

## A mapped file, or a system call

The first version wrote through a mapping (commit c60cc56). Four threads writing random records to tmpfs:

| | a write every 40 µs | back to back | the file is emptied under a live server |
|---|---|---|---|
| mapping | 0.18 µs | 0.1 µs | SIGBUS, and every connection is lost |
| `pwrite` | 0.97 µs | 3.7 µs | those hints are lost |

A hint must never cost a connection, and a library cannot own the SIGBUS handler. A connection writes its
record at its start, at its end, and when its address or ID changes, so `pwrite` costs it a few
microseconds in all. It also needs no `unsafe`, and no care about a full disk.

Cold, those three writes were 3.5% of a short visit, so changes are now gathered and each slot is written once (1%).
Writing only every 50 ms lost the newest hints at a kill, and the last phone then took 9.5 s. So they are written before
every rest, and wait the 50 ms only while a worker never rests or does little but handshakes.

## Who writes

At first the workers did, and the docs asked for a directory in memory. That advice was no fix: with `--state-dir` on a busy
disk, a worker spent up to 42 ms in one `pwrite`. It showed in a trace that was made for [a late ACK](audit.md#an-ack-after-51-ms).
Now a worker only rings a thread, at the same moments as it used to write. Old files are deleted on another.

| 5,000 phones, 2 workers, writes held for 10 s | workers write (`06dd9cc`) | a thread writes (`ae11bcc`) |
|---|---|---|
| p99 and longest delay | 9,765 and 11,215 ms | 2.1 and 13.4 ms |
| Stalled streams, and refused phones | 189 and 165 | 0 and 0 |

After a kill during the hang, about 90% were back in 1.5 s, and the rest had to wait for their keep-alive.

The price, with the referee on 4 workers, old and new in turn. The host was short of CPU in the first two of the four pairs.

| | workers write | a thread writes |
|---|---|---|
| µs a message at 50,000 phones | 10.9, 11.6, 9.3, 10.2 | 11.3†, 11.9, 9.9, 10.0 |
| µs a message at 89,300 | 9.2, 9.7, 8.5, 8.2 | 9.7†, 9.8†, 8.8†, 8.7 |
| p99 at 89,300, ms | 6.2, 14.0, 4.5, 3.8 | 27†, 12.8†, 4.3†, 4.4 |
| µs a visit in `handshakes` | 215, 229, 186, 188 | 225, 204, 192, 179 |
| `restart`: seconds until 99% were back | 9.9†, 8.0†, 5.0, 4.8 | 6.3†, 5.0, 4.7, 5.0 |

† The run was invalid, because the referee lagged.

The new code was dearer in 7 of the 8 `harbor` pairs, by up to 6%, while one build's runs differ by 20%. The kernel's count is sharper:
at 89,300 the thread woke 714 times a second and took 2.2% of one core, which is 0.6% of the gateway, the writes included. That leaves
out the workers' side of each wake-up and switch.

A second set at `552c0cb`, on a quieter host, gave 8.2, 8.8, 8.8 and 8.7 µs a message at 92,400 against 9.4, 7.8, 8.4 and 8.3, and 183, 178, 194 and 192 µs a
visit against 196, 172, 186 and 176. So the whole price may be a few percent. `flood` was the same (p99 2.2 to 2.3 ms against 2.2 to 2.9), and
so was `restart` (4.3 to 4.9 s against 4.1 to 5.0).

Not built: a thread that writes on a timer would wake less, but leave hints stale. Writing in place only on tmpfs would save
that 0.6%, at the price of a second way to write, which the default settings would never exercise.

The gateway's log had the same fault. With `--log debug` and a pipe that nobody read, handshakes timed out. It now goes through
`tracing-appender`. The other commands keep writing in place: a queue loses its tail at exit, and that library then complains on standard output,
which for `connect` is the stream. qlog traces and the key log are still written by the workers, since they are for a spare gateway.

## Pacing

The first version sent 16,000 resets a second from each worker, five times what a worker could serve. A
refused phone backs off for up to 4 s, so resets that outrun the handshakes only lengthen the tail. The
second sent 8,000 a second while fewer than 32 handshakes wait, and 500 otherwise. At 50,000 phones
the runs did not show a gain: 99% were back after 13.3 s with the old pace, and after 22.6 s and 12.6 s
with the new one. The first two were builds without link-time optimisation, the last two were invalid,
and at that load the result follows the CPU that the host happens to give.

## The rush

There are two targets at 50,000 phones on 4 workers: 99% back within 3 s of each phone's first packet, and, further,
within 3 s of the restart. `moorline phones` reports the first as `since_first_packet_99_s`.

Three faults showed on one worker with 12,500 phones:

- **A waiting client's repeat was judged afresh.** It was refused, the client left, and its first Initial still got its
  handshake. 1,510 of 8,578 connections were such ghosts, and for 0.6 s no real handshake finished. A newcomer's
  datagrams now share one place and one verdict (`partition/intake/waiting.rs`). A flood could cause the same.
- **Pacing by 32 waiting handshakes left the core 10 to 20% idle.** A phone dials up to 1 s after its reset, so the queue
  answers late. The first 1,500 resets now go at once, the rest at the rate of the spare time, and the second pass
  waits for the rush to end.
- **Retry at 100 ms and refusal at 400 ms suit a flood**, not clients whom we have just invited. For 1.5 s after a reset
  from a hint the limits are 1.4 and 1.6 s.

Seconds until 99% were back, 4 workers, 24 threads of phones, on an idle 32-vCPU EPYC guest. Runs marked * were invalid
because the phones lagged. The first three rows, the next two and the last two are from three such machines.

| attempt | referee, since the restart | refusals | p99 delay, ms | `moorline phones`, since the restart | since the first packet |
|---|---|---|---|---|---|
| Patience of 0.9 s, 8,000 resets a second until the wait is 300 ms | 5.3, 6.5*, 6.0 | 8,700 to 22,500 | 4.0 to 12* | | |
| With slices of 2 ms for handshakes | 5.0, 6.4*, 5.8 | 2,600 to 13,500 | 9.1 to 12* | | |
| With 4,000 at once, until 500 ms | 4.7, 6.3*, 5.9 | 3,000 to 20,500 | 7.3 to 29* | | |
| One verdict, patience of 1.6 s, paced by spare time until 100 ms | 5.9*, 5.6, 5.9 | 0 to 1,500 | 2.9 | 5.6, 4.3*, 4.0 | 2.2, 1.8*, 1.7 |
| A third faster, until 300 ms, with slices of 1.5 ms | 5.3, 5.1, 5.0 | 140 to 1,300 | 6.5 to 7.4 | 3.9, 5.1, 3.9 | 2.0, 2.8, 2.1 |
| **Kept** (ef6c039): the slower pace, with slices of 1.5 ms | 5.3, 5.9, 5.4 | 0 to 1,500 | 6.7 to 7.3 | 3.8, 4.1*, 6.4* | 1.7, 1.8*, 3.6* |
| The same with `--no-restart-hints`, one run | | | | 9.4 | 1.7 |

The first target was met in all six valid runs of `moorline phones` with hints, but an invalid one missed it, with 3,647
refusals. The referee's figure did not improve on the 5.1 s measured earlier, on another machine: these changes remove
refusals and waste, and make no more CPU. In two runs of the fifth row the last phone took 29 s, the idle timeout. It was
probably killed between its Finished and HANDSHAKE_DONE, when its long headers draw no reset, but that is not proven.

`flood.toml` at 30,000 phones, afterwards: p99 3.1 and 2.6 ms, p99.9 9.8 and 3.6 ms, and over 6,200 good handshakes a second.

Making messages linger for 5 ms throughout the rush passed the delay budget (p99 12 ms, one worker), and was dropped.

**The further aim is missed, and pacing cannot reach it.** All four cores are full from the second second on, and the
gateway does about 15,500 handshakes in the first second, 13,000 in the second and 9,500 in the third. The phones in
matches send at once, so they are reset and back first, and bring most of the traffic. In a profile of the rush, established
traffic took about 55% of the CPU, and public-key arithmetic 19%. Three seconds are 12 core-seconds. That traffic takes
about 5 of them, and 50,000 handshakes with their streams and rooms need about 8.5.

What would reach it is to keep the busy phones out until the quiet ones are back. That would improve the figure by making
players wait for phones that nobody is looking at, so it was not built. Tickets do survive a restart, and save the
signature, but the workload's phones do not offer them.
