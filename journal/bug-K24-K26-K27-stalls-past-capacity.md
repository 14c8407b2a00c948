# K24, K26 and K27: streams wait over 3 s far past a worker's capacity (open)

**Found by.** Earlier load runs, recorded in [allowances](allowances.md). A model repeated each as a scripted test.

| Case | Longest wait in the script | On real sockets before |
|---|---|---|
| 400 talkers at 6.4, 8 and 10 times the capacity | 4.3, 5.5 and 6.6 s | not run |
| A quota of 16 ms in each 100, a quarter of what is needed | 9.0 s, and 20 s with a socket of 208 KiB | 9.3 s |
| As many as 125,000 phones change network at once | 10.3 s | 10 to 15 s |

The second had passed in the simulator, whose crowds throttle less harshly. It now shows there too.

**Cause.** Not traced again. In the first two, reading the socket takes most of the worker, and a round of least turns takes
seconds of what is left. In the third, each phone needs two turns and several packets, which is over 3 s of CPU in any order.

**Attempts.** The earlier ones are in [allowances](allowances.md#why-a-stream-waits-over-3-s-at-64-times-capacity). The figures above
are with [turns ahead of the queue for phones that move](bug-K28-port-changes-under-overload.md), which reach 200 phones a second,
and so do nothing for the third. No other fix was tried.

**Tests.** Three in `moorline-core/tests/load/stalls.rs`, which are expected to fail.
