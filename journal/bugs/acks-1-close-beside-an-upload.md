# acks-1: a close lost posted bytes while a quinn peer uploaded

**Found by** a model that reviewed 0.1.0.

**How it showed.** A quinn phone fills an uplink of 10 Mbit/s, over 40 ms. The server posts 1 MB, finishes and closes. After 10 s the close failed, with 12 to 77% delivered, 7 times of 7.

**Cause.** A closing end left new data unacknowledged unless it was waiting for credit. That filled quinn's window, and quinn sends no ACK while it has data that its
window holds back. So our ACKs came only with its probes, which back off.

**Fix.** A close still refuses another stack's data at first, since most end within a round trip and should stop nothing. At its first probe timeout it stops the refused
streams, and acknowledges their packets behind those stops. It does so by its own timer: after an outage the peer's next probe can be seconds away.

**What failed.** That was first done for every stream, in "Withhold no ACK that this end's own wait depends on". It brought [record-2](record-2-close-stops-streams.md) back for
other stacks: a quinn echo gave up the half that the close was delivering. Refusing only slows a close, and a stop can lose its data. So a stream whose own half
is on its way is now refused for a quarter of `close_timeout` first.

Closes that a quinn peer read whole, of 20 or 80, with their median time, on a busy machine:

| The peer, on the stream that we close | Bytes | Loss | 0.1.0 | Stop at the first timeout | Spare it for a quarter | For half |
|---|---|---|---|---|---|---|
| Echoes, and gives up at a stop | 30,000 | 15% | 80 of 80 | 13 of 20 | 79 of 80 | 79 of 80 |
| | 100,000 | 0 | 20, 0.4 s | 18, 0.3 s | 20, 0.3 s | 20, 0.3 s |
| | 100,000 | 15% | 72 of 80 | 2 of 20 | 52 of 79 | 60 of 80 |
| | 1,000,000 | 0 | 0, 10 s | 0, 0.6 s | 0, 3.1 s | 0, 5.6 s |
| Uploads | 100,000 | 15% | 10, 10 s | 20, 0.9 s | 20, 2.9 s | 20, 6.0 s |
| | 1,000,000 | 0 | 0, 10 s | 20, 1.4 s | 20, 3.2 s | 20, 5.8 s |
| | 1,000,000 | 15% | 0, 10 s | 4, 10 s | 4, 10 s | 0, 10 s |

So the third row was still worse than on 0.1.0. Three more rules were run side by side:

| Spared for a quarter, and for three quarters | The third row | 1 MB beside an upload | 100 KB beside one, at 15% loss |
|---|---|---|---|
| Always | 32 of 40 | 20, 8.8 s | 19, 6.3 s |
| Once two thirds have been acknowledged | 60 of 80 | 20, 3.3 s | 20, 3.0 s |
| **Once all has been sent, and only repairs are left** | 72 of 80 | 20, 3.3 s | 20, 3.3 s |

The last was kept. Runs of one rule differ by up to 6 in 20, so it is level with 0.1.0 only as far as these show.

`close_timeout` counts as 10 s at most. Seed 12029880 had one of 41 minutes, and two ends that both imitated another stack and both closed. Each refused the other's
repairs until the path was taken for too narrow.

No rule serves both peers, since they look alike until the stop. An application that knows calls `discard` before it closes, or awaits `delivered` and reads on.

With the upload on a stream of its own, as in the finding, 1 MB took 0.5 to 0.8 s, 10 times of 10. At 15% loss 100 KB took 0.4 to 0.7 s, where 0.1.0 failed twice of four times.

**Why it is a limit.** The peer's window opens only if we acknowledge, which needs a stop first. Until then its ACKs come with its probes, which double. At a probe timeout
of 160 ms, 10 s hold six of them. Even if our window doubles with each, from 12,000 bytes, they acknowledge 756 KB.

**Its kin.** A Moorline peer sends ACKs whatever its window, but its credit waited behind its refused FINs: 20 early answers cost it 50 lost packets. A drain refused even while it waited for
credit. A close ignored resets, and so would never have given back the streams that it now stops. A stream that a close had stopped also lost the stop's code if its reader then took what had come before.

**Tests.** In `moorline-core/tests/faults/given_up/waits.rs`, `a_close_delivers_to_another_stack_that_sends_no_ack_…` had 205,200 of 1,000,000 bytes without the fix. The kin's tests follow it.

**Cost.** One probe timeout for a close that is held up. That peer hears of a stop before it hears of the close.
