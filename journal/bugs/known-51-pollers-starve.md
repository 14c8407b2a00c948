# known-51: among hundreds of streams that polled `try_send`, one waited 15 s

**Found by** a model that measured [the streams' turns](../turns.md#the-limit-for-pollers).

**Cause.** Room for pollers came from a pool of 2 KiB in pieces of at least 42 bytes, so 48 moved at each poll. One large debt could also take the whole pool.

**Fix.** In a crowd, each late stream is owed an equal piece, down to one byte, and no more. The pool grows to hold one for each, up to half of the window.

| 300 pollers, every 0.9 s: longest wait, s | 2 Mbit/s | 1 Mbit/s, 4 ms | 10 Mbit/s | Window of 8,000 |
|---|---|---|---|---|
| Before | 1.8 | 7.2 | 6.3 | All 15 |
| Smaller pieces alone | 1.8 | 5.4 | 2.7 | 7.2 |
| Equal pieces, and a quarter of the window | 1.8 | 6.1 | 1.8 | 2.7 |
| **The same with half** | 1.8 | 1.8 | 1.8 | 1.7 |

**Tests.** `hundreds_of_pollers_move_on_a_full_path` and `hundreds_of_pollers_move_under_a_small_window`, in `tests/streams/mixes.rs`.

**What is left.** Pollers that come at one instant can be accepted only up to the window (P1), at 11 bytes each with a frame's header. More than half a window of them alternate.

**Cost.** A download beside those 300 lost up to 10%. The poorest poller moves more often, but gets fewer bytes: 21 for 124 in one scene.
