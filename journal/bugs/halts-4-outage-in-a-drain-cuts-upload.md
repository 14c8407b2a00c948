# A short outage during a drain cuts a slow upload (halts-4)

**Found by** a model that tested the fixes to stopped streams. An outage of 500 ms during a drain cut 7 of 20 slow uploads that were still moving. The model that found
[moves-2](moves-1-2-drain-cuts-slow-uploads.md) had seen about a third cut by such an outage at 128 kbit/s, both before and after aebdf46.

**Scripted.** The server has written on the stream, and the upload needs 12 s or more. The drain begins after 2 s, and the path is out both ways for 500 ms at one of 20 moments.

| Uplink and its queue | Cut | With no drain, or no outage |
|---|---|---|
| 128 kbit/s, 150 ms | 3 of 20 | 0 |
| 96 kbit/s, 300 ms | 2 of 20 | 0 |
| 96 kbit/s, 1 s | 1 of 20 | 0 |
| 200 kbit/s, 100 ms | 1 of 20 | 0 |

In all seven the phone was told of the close 1.02 to 1.09 s after the server's last read.

**Cause.** An upload was under way only for 1 s after its last piece, whether or not the server had written on its stream. Lost packets at the tail leave no gap, and a sender that has backed off probes only every 1.5 s.
So the drain took a silent path for a finished upload.

**Fix.** When an upload has paused for 700 ms and its peer has an unfinished stream, the server sends a probe, which repeats its last ACK. The connection is served until a packet from then on is acknowledged, and for
300 ms and two round trips more. If the peer's next packet follows a gap it has 2 s and three round trips, which is P5's bound, and is then asked again. None of this is saved, so a take-over's record is unchanged.

**What failed.** A scratch grid had 7 uplinks from 32 kbit/s to 2 Mbit/s, 7 outages of up to 8 s, and 20 moments. Later it also had each direction alone, and ticks from the server.

| Version | Cut | Why |
|---|---|---|
| No fix | 1,331 of 3,920 | |
| A bare PING, and any packet for an answer | 87 of 980 | A sender whose ACKs were lost learnt nothing from it. And a stream that was compacted in a long outage no longer counted as unfinished. |
| A probe if nothing was in flight | 9 of 3,920 | All with only the downlink out, where the phone is heard and hears nothing. |
| Any ACK for an answer | 3 of 3,920 | The same. We guess that the ACK was older than the question. |
| An ACK of the question or later | 4 of 3,920 | With a lost PING in flight, the question was bare again. |
| Always a probe | 0 of 3,920 | |

**Test.** In `moorline-core/tests/faults/drained_transfers.rs`, `a_slow_upload_survives_a_short_outage_…`, `an_upload_survives_an_outage_of_seconds_…` and `a_slow_upload_survives_the_loss_of_its_acks_…` failed before.
Two more bound the wait for a paused upload and for a vanished phone. The finder's run on real processes was not repeated, and quinn was not tried as the sender.

**Cost.** A phone that vanishes in the middle of an upload holds a drain until the deadline or its idle timeout, where it held it for 11 s. A paused upload may be closed a check or two later, within 1.2 s of its last piece in the test.

**Still open.** Only pieces that come during the drain make an upload known, so one whose outage began earlier is cut. To ask every phone would have each that has lately vanished hold the drain.
`an_upload_survives_an_outage_that_begins_just_before_a_drain` is expected to fail. By reading, so is a sender that has answered, and whose next piece meets an outage within the second.
