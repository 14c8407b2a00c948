# K30: streams in loud halls waited over 3 s (shorter, and still open)

**Found by** earlier load runs. [A first script](K29-K30-K34-K36-K72-overload-runs.md) did not show it, since its lines were too short. A model repeated it with lines of 192 bytes.

**Cause.** The pace of one round a second cut only what handlers are offered, and these turns mostly send. What a turn may send assumed a fixed price for a datagram, and all of the worker.
So heavy rounds settled at 1.8 s, and a message that was dropped needed two. As the surge began, rising flows waited 2.9 s while heavy ones that had waited a third of that sent 52 KB each.

**Fix.** A turn's sends shrink with the shortest turn of its own class or an earlier one, down to two datagrams.

Longest wait for an echo / for a line, in seconds, over 15 s:

| Slowdown, phones, hall, lines a second each | Before | Own pace cuts sends | Sweeps get no more than connections | Both | **Earlier classes' pace too** | That, and the sweeps' limit |
|---|---|---|---|---|---|---|
| 100, 300, 100, 3 | 3.2 / 3.1 | 2.8 / 2.0 | 3.3 / 3.0 | 2.7 / 2.0 | **2.5 / 2.1** | 2.3 / 2.2 |
| 100, 400, 400, 2 | 3.1 / 3.2 | 2.1 / 2.1 | 2.5 / 2.9 | 3.0 / 2.1 | **2.2 / 2.2** | 3.0 / 2.1 |
| 60, 500, 250, 4 | 3.6 / 3.5 | | 3.5 / 3.5 | 3.0 / 2.5 | **2.9 / 2.6** | 2.6 / 2.5 |
| 25, 1,200, 300, 2 | 2.9 / 2.9 | 3.4 / 2.8 | 3.0 / 3.0 | 2.3 / 2.3 | **2.9 / 2.8** | 2.5 / 2.3 |
| 100, 300, 300, 5 | 3.7 / 4.5 | 4.2 / 3.5 | 3.7 / 3.6 | 3.1 / 2.7 | **3.1 / 3.0** | 2.9 / 2.8 |

**Wrong guess.** That sweeps starved the connections, since a sweep's slice is counted in members and theirs in time. Evening that out helped little by itself, and one scene still missed with it, so it was not kept.

**Test.** `echoes_and_lines_keep_moving_in_loud_halls` in `moorline-core/tests/load/stalls.rs` has the first two scenes, which missed before.

**On real sockets,** 12,000 phones of `beside-raids.toml` ran once on each build, side by side, at a load average of 100 on 20 CPUs. The longest wait was 13.8 s before and 10.0 s after, and both drained in 47 s.
The phones' own process lagged by 5 and 3 s, so neither run is valid, and **no real run has shown halls within 3 s.**

**Cost.** Short turns carry less. Those scenes sent 31 to 64% fewer bytes. Nothing changes while rounds take under a second.
