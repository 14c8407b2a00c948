# On `host_thread`, accepted bytes waited 2 to 6 times the deadline (clients-13, clientfixes-3)

**Found by** a model that tested the C interface.

**How it showed.** An upload at 30 frames a second, over 20 Mbit/s and 50 ms. The bound was about 120 ms, the median wait 240, and the
throughput halved: 6 of 6.

**Cause.** A send is granted the free window, because the pacer will release it within a round trip. But the pacer kept no credit beyond
one burst, so each poll sent 12 KB however long it had been since the last.

**Fix.** While accepted bytes wait only for the pacer, time that the worker comes late is not forfeited, up to 15 ms. A rest, or a full
window, still earns nothing. A punctual worker is never late for the pacer, so it sends as before.

**Rejected.** Accepting only one burst for each poll: that keeps the deadline at under 3 Mbit/s a poll. No pacing on a host's thread:
a whole window would leave at once.

**The first bound was 50 ms**, and a model that tested the fixes showed that it overflowed shallow buffers (clientfixes-3).

| Catch-up | Lost at 5 Mbit/s, 40 ms, a buffer of 20 ms and 30 frames a second | The first case |
|---|---|---|
| None | 0.1 to 0.2% | Median 240 ms, 224 of 242 sends late |
| 50 ms | 3 to 5% | Passed |
| 15 ms | 1.1 to 1.6% (3 runs) | Median 66 ms, 5 of 307 late, the worst by 26 ms (1 run) |

**The second fix.** At 30 frames a second bytes could still be late. A sender whose worker came 8 ms or more late for the pacer now accepts only what its frames will send in a round trip and 30 ms.
Its window counts as full meanwhile: without that, 20 frames a second got 1 Mbit/s of 20. A full worker's own lateness does not count, nor does a wait for a path's validation.

| Scripted, with 300 ms of buffer | Late sends before | After | Mbit/s before | After |
|---|---|---|---|---|
| 30 frames a second, 5 Mbit/s, 40 ms | 8 of 268 | 0 | 4.2 | 4.2 |
| 30, 50 Mbit/s, 10 ms | 18 of 272 | 0 | 36 | 30 |
| 20, 20 Mbit/s, 150 ms | 151 of 169 | 0 | 2.3 | 8.8 |
| 20, 5 Mbit/s, 300 ms | 139 of 150 | 0 | 3.1 | 1.7 |

"Late" is by the path's own round trip. At 20 frames a second and 40 ms, up to one send in nine still took 100 ms, which is within the round trip as such a client measures it, and 50 ms.

**The loss on shallow buffers** in the finder's case is slow start's overshoot: about 50 packets, as many as a punctual sender loses there. After it, 0.4% were lost. Limiting bursts to an
initial window after a loss changed nothing but the rate, by up to 44%, and was dropped.

**What that left.** Such a sender got 2.6 of 4.7, 30 of 48 and 8.8 of 17.7 Mbit/s. It now [sends a whole frame's bytes at once](../senders-with-frames.md).

**Tests.** `moorline-core/tests/streams/frames_apart.rs`, whose test of the deadline failed before, and `a_late_sender_catches_up_within_a_shallow_buffer_but_a_rest_earns_nothing`.

**Cost.** The rates above. With a deep buffer, an echo beside the upload had a p95 of 122 to 152 ms where it had 88 to 104, at a higher rate.
