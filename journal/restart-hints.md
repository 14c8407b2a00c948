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

**At 50,000 phones the aim of 3 s is missed, and hints cannot help.** That load took 3.5 to 3.8 of the 4
cores before the kill. The busiest phones come back first, and bring most of the load with them: the
gateway did 12,600 handshakes in its first second, 9,100 in its second, and then about 3,000 a second
in the time that established traffic left. Three seconds needs 17,000 a second throughout. The way there
is cheaper packets and handshakes, or more cores.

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

## Pacing

The first version sent 16,000 resets a second from each worker, five times what a worker could serve. A
refused phone backs off for up to 4 s, so resets that outrun the handshakes only lengthen the tail. A
worker now sends 8,000 a second while fewer than 32 handshakes wait, and 500 otherwise. At 50,000 phones
the runs do not show a gain: 99% were back after 13.3 s with the old pace, and after 22.6 s and 12.6 s
with the new one. The first two were builds without link-time optimisation, the last two were invalid,
and at that load the result follows the CPU that the host happens to give.
