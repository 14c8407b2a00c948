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

**Still open.** At 30 frames a second a sender gets about half its pace, so bytes can still be late, more so on a long path. The whole cure
would also accept less from a sender that comes late. That changes admission for every late gateway too, and was not tried.

**Tests.** `a_late_sender_catches_up_within_a_shallow_buffer_but_a_rest_earns_nothing`, and
`a_sender_with_30_frames_a_second_keeps_its_whole_pace`, which is expected to fail.

**Cost.** That loss. With a deep buffer, an echo beside the upload had a p95 of 122 to 152 ms where it had 88 to 104, at a higher rate.
