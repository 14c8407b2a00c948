# A short outage during a drain cuts a slow upload (halts-4, open)

**Found by** a model that tested the fixes to stopped streams. An outage of 500 ms during a drain cut 7 of 20 slow uploads that were still moving. The model that found
[moves-2](bug-moves-1-2-drain-cuts-slow-uploads.md) had seen about a third cut by such an outage at 128 kbit/s, both before and after aebdf46.

**Scripted.** The server has written on the stream, and the upload needs 12 s or more. The drain begins after 2 s, and the path is out both ways for 500 ms at one of 20 moments.

| Uplink and its queue | Cut | With no drain, or no outage |
|---|---|---|
| 128 kbit/s, 150 ms | 3 of 20 | 0 |
| 96 kbit/s, 300 ms | 2 of 20 | 0 |
| 96 kbit/s, 1 s | 1 of 20 | 0 |
| 200 kbit/s, 100 ms | 1 of 20 | 0 |

In all seven the phone was told of the close 1.02 to 1.09 s after the server's last read.

**Cause**, by reading and that timing. On a stream that the server has written on, an upload is a transfer only for `ANSWER_TIME`, 1 s, after its last piece. The outage and the sender's
recovery together can take longer. Lost packets at the tail leave no gap, so no repair is awaited either, and `WindDown::check` closes. Why the sender needs over 500 ms more was not traced. Its probe timeout's back-off is the guess.

**No fix was tried.** It was found after the last change to the transport.

**Tests**, in `moorline-core/tests/faults/drained_transfers.rs`, on the first path. `a_slow_upload_survives_a_short_outage_during_a_drain` is expected to fail.
`a_slow_upload_survives_either_…` is its control, and passes.
