# On `host_thread`, accepted bytes waited 2 to 6 times the deadline (clients-13)

**Found by** a model that tested the C interface.

**How it showed.** An upload at 30 frames a second, over 20 Mbit/s and 50 ms. The bound was about 120 ms, the median wait 240, and the
throughput halved: 6 of 6.

**Cause.** A send is granted the free window, because the pacer will release it within a round trip. But the pacer kept no credit beyond
one burst, so each poll sent 12 KB however long it had been since the last.

**Fix.** While accepted bytes wait only for the pacer, time that the worker comes late is not forfeited, up to 50 ms. A rest, or a full
window, still earns nothing. A punctual worker is never late for the pacer, so it sends as before.

**Rejected.** Accepting only one burst for each poll: that keeps the deadline at under 3 Mbit/s a poll. No pacing on a host's thread:
a whole window would leave at once.

**Test.** `what_fell_due_between_two_frames_leaves_in_the_second_but_a_rest_earns_nothing`.

**Cost.** A late worker, a gateway's too, sends up to 50 ms of its pace in one burst, within the window. Not measured on shallow buffers.
