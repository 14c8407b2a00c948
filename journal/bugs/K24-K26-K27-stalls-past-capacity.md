# K24, K26 and K27: streams waited over 3 s far past a worker's capacity

**Found by** earlier load runs, recorded in [allowances](../allowances.md). A model repeated each as a scripted test, and another traced them.
K24 and K26 are fixed in their scripts. K27 is shorter and still open, and so is a quota on real sockets.

| Longest wait in the script, s | Before | Few datagrams stay | And paced turns | And both places count |
|---|---|---|---|---|
| 400 talkers at 4 times the capacity | 1.9 | 2.1 | 2.1 | 2.1 |
| At 5.1 and 6.4 times | 4.1, 4.4 | 4.0, 4.5 | 2.1, 2.1 | **2.1, 2.1** |
| At 8 and 10 times | 6.0, 6.4 | 6.3, 6.4 | 3.1, 4.2 | 3.1, 4.9 |
| 1,200 phones under a quota of 16 ms in each 100, with 5.5 and 4 messages a second | 9.0, 7.1 | 9.5, 4.0 | 3.3, 3.7 | **2.6, 2.4** |
| The first, with a socket of 208 KiB | 17.5 | 19.2 | 17.9 | 17.9 |
| As many as 62,500 and 125,000 phones change network at once | 3.5, 10.7 | 2.4, 7.5 | 2.4, 6.5 | **2.5**, 6.7 |

## Three causes

1. **A long round made longer turns.** What we drop comes back in one packet of up to 50 messages, and a repair releases all that waited behind
   its gap. A handler got that in one call, so no limit on a turn's time could bind. Now each class keeps to a pace of one round a second, by the
   clock (`schedule/pace.rs`). When it lags, what arrives is stored, each stream is offered 48 bytes, and larger pieces follow while there is time.
   No offer is shorter than an earlier one of the same bytes, and a handler that takes nothing is next shown all.
2. **A quiet phone's message was dropped behind its own probes.** Only the first 250 ms of a connection's datagrams waited, and less in a long
   round. The message then cost a second round. Now the first eight always stay.
3. **Promotion could add a round.** A flow that had paid its debt gave up its place for the back of the light queue, just as that queue grew.
   It now keeps both, and the first counts.

## Wrong guesses and rejected options

- We expected our own probes and repeats to take the worker. They did not: under the quota it sent about one packet for each turn.
- Letting 16 or 64 datagrams stay gave 4.1 and 2.7 s at 6.4 times, but 10.1 and 11.4 s under the quota. On real sockets 32 made rounds half as long again.
- Turning off [the turns for phones that move](K28-port-changes-under-overload.md) changed a mass move by under a tenth.
- A limit in bytes alone was not built. With so many phones that the least turns miss the pace, it would stay at its floor and never catch up.
  A turn therefore always has a message's price of time, in which a cheap handler takes kilobytes.
- Refusing to acknowledge what waits would bound its memory, but backs a quinn peer off for seconds. Pieces stop instead at half of the memory
  budget, and during a drain or a close. Rounds are then as long as before.

## What no scheduler can do

A round is at least N times the least turn, divided by the CPU that reading leaves. Reading cannot be skipped, since only it tells whose a datagram is.

- **At 10 times the capacity** reading alone is 25,000 datagrams of 42 µs a second, which is more than the worker. At 8 times it is 85%, and 400
  least turns of 0.35 ms take 0.9 s of the rest. A gap then costs some streams a second and a third round.
- **A stock socket under the quota** holds about 250 of the 830 datagrams of each period. The kernel drops the rest before we see them.
- **The mass move.** In the first 3 s each phone sends about four padded challenges or responses and three small packets, which take 1.9 s to read.
  Each is owed a padded response and a padded challenge of its old path (RFC 9000 8.2.2, 9.3.3), which is 1.7 s more before any echo. The worker was
  busy throughout, with about five packets out for each phone. Answering only the phones with a message might just fit, by leaving the
  others' validations to time out. We did not build that.
- **A quota on real sockets.** With 12,000 Harbor phones and 160 ms of each second, reading took 45 ms, and a turn with its packet 21 µs. So a round
  was at least 2.2 s, and a stream whose message was dropped needs two.

## Later attempts at the mass move

It had grown to 7.9 s. In its first second each phone sends 3.3 padded challenges and 3 probes, and the first round takes 5.5 s. None of these was kept.

| Attempt | Longest wait, s |
|---|---|
| The new IDs and the echo take the place of the response's padding | 5.5 |
| No challenge of the old path, against RFC 9000 9.3.3 | 5.6 |
| Challenges are repeated after 1 s, which every lost one would then cost | 7.3 |
| The first and the third | 4.9 |
| All three | 3.9 |

The first breaks no rule, and is the one to take up. It puts stream data into packets that may pass the congestion window, and would not have closed the bug.

## On real sockets

Other work kept the host at a load average of 12 to 170 on 20 CPUs, so only runs side by side compare. `quota` showed 4.8 s before, at a load of 14, and 18.4 s after, at about 50, where the old code had 17 to 18. At about 140
the longest round was 10.9 s before and 7.9 s after, and the longest waits 21 and 20 s. `all-move` showed 9.0 s before, and could not ramp up afterwards,
on either version. **So no run on real sockets has shown these cases within 3 s.** `perf` was refused, and the times above are from counters.

**Tests.** Three in `moorline-core/tests/load/stalls.rs` failed before, and the one of 125,000 phones is still expected to fail. `pieces.rs` checks what a handler
is shown. 3,000 seeds passed with short turns forced for two thirds of the time.

**Cost.** Short turns carry less. After 20 s at 4, 5.1 and 6.4 times the capacity, the backlog was gone in 1.9, 8.7 and 12.4 s, against 1.4, 2.9 and 7.7.
Part of it now waits in the gateway, within the streams' windows. The hot path was not measured.
