# A dead machine

**Problem.** A process that dies comes back and resets its clients. A machine that dies sends nothing, so its phones waited for
the idle timeout, 30 s, and their matches with them. To a phone that silence is the same as a tunnel, where giving up is wrong.

**Decision.** Don't tell the two apart. Keep the silent connection, and dial the next address meanwhile. In a tunnel the dial fails
too. If the old server answers within two round trips and 50 ms of the new one, the old connection stays.

| Option | Outcome |
|---|---|
| A short idle timeout | Not built. It ends every connection in a tunnel. |
| A random next address | Not built. Two phones of a match must meet at one gateway, so the order is fixed and only the waits are random. |
| Hold back the new connection's Finished until the old has had its chance | Not built. It needs a new state in the handshake, to save the server an occasional short connection. |
| A `Handler` that wraps the user's | Not built. It would forward every method, and silently miss the next one added. Each candidate wraps the application behind the connection's own narrow trait. |
| A queue of dials in the partition | Not built. A dial that must wait is a connection whose first packet is held, so every timer is still a connection's, and the auditor covers it. |

Silence is a packet that has had no answer, so a quiet connection needs a keep-alive to notice it. That is why the keep-alive can
change on a live connection: short in a match, long in a lobby.

## Measured

Eight gateway processes of one worker each, on loopback, with 5,000 Harbor phones each. One is killed and stays down. A match is
apart from when its gateway was last heard until both phones play again at another.

| `silence_threshold` | Network | Matches | Within 3 s | p50 | p99 | Connections replaced without need |
|---|---|---|---|---|---|---|
| 1 s | clean | 448 | 100% | 2.29 s | 2.68 s | 0 |
| 1 s | clean | 457 | 99.6% | 2.30 s | 2.93 s | 0 |
| 1 s | 2% loss, 40 ms | 462 | 76.8% | 2.68 s | 4.19 s | 1 |
| 500 ms | clean | 449 | 99.3% | 1.82 s | 2.85 s | 0 |
| 500 ms | 2% loss, 40 ms | 453 | 98.2% | 2.04 s | 3.06 s | 0 |

No run had a wrong byte or a stalled stream. In the second, the survivors' p99 delay stayed between 1.9 and 2.1 ms in every
second. The first run's delays don't count, since the generator lagged. The tail is of phones that began anew after the kill,
and tried the dead address first.

## What went wrong on the way

- A phone that lost two Initials went on past its partner's gateway. A candidate now assumes a round trip of 150 ms, and so
  repeats its Initial more often before it is given up.
- A survivor that is busy with the others refuses a few dials. Going on at once would split matches, so `Overloaded` is tried twice
  more at the same address, and `Draining` is not.
- After a round in which nobody answers, the phone was probably in a tunnel. It starts again at its first address.
- The generator's own phones changed their socket in mid-dial, which a handshake cannot survive. That looked like a slow failover.
- A candidate [confirmed data](bugs/leads-1-standby-confirms-data.md) that was then thrown away, and so did
  [a connection that nobody had taken](bugs/handles-7-failover-drops-untaken.md). Nothing is now acknowledged that no application can read.

## On separate machines

Eight gateways of 2 workers and eight machines of phones, all with 4 vCPUs, at MTU 1500. The network is tunnelled, and uses those
cores. Every phones' machine played `harbor-quarter.toml` against all eight, and one gateway's machine was destroyed midway.

| Commit | Phones a gateway | Matches parted | Within 3 s | Worst | p99 delay before, and for 25 s after |
|---|---|---|---|---|---|
| fc5cab5 | 50,000 | 1,326 | 99.4% | 3.24 s | not kept |
| 5447fb3 | 50,000 | 1,315 | 99.2% | 3.25 s, and one was still apart at the end | 23 to 32 ms; 29 to 73 ms |
| 5447fb3 | 25,000 | 664 | 99.5% | 3.14 s | 9 to 14 ms; 11 to 24 ms |

The delays are sampled seconds' p99, as the median of the eight machines, and include the phones that had moved. So the
survivors were somewhat slower afterwards. They then carry a seventh more, but the generators' own lag rose too, and made every run
at 50,000 invalid, and half of them at 25,000. The two causes were not told apart. No byte was wrong and no stream stalled.

In the first run three generators each reported one failed handshake. A connection was established but not yet confirmed when
its gateway died, and the failover closed it. The generator now accepts that close under `--failover`, if the gateway had an outage.
An independent reader refused the first version, which accepted it always.
