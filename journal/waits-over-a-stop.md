# The end that discards never waits for its peer's application

**The problem.** A peer often answers a stop by giving up what we still deliver. So we [hold the stop, or have the peer hold the news](withheld-acks.md). Each such wait ended only when some frame came, and testers found
six ways in which none did: [endings-1](bugs/endings-1-finish-behind-a-dropped-reader.md), [3](bugs/endings-3-discard-in-a-close.md), [4](bugs/endings-4-held-stop-had-no-timer.md),
[6](bugs/endings-6-caveat-awaits-no-fin.md), and [web-2 and 3](bugs/web-2-close-starves-a-page.md). Earlier fixes had each added one more exit.

**Why no seed showed it.** The plain seeds' applications read whether or not they can write, and in the finale all read on. So the simulator first got a new kind of seed, `--knots`: finishes, drops, discards, a close and
a reload in any order, against a phone that reads only what it can echo, only once its answer has an outcome, or only once it is stopped. They are apart from the plain seeds, whose faults excuse a close that runs out of time.
With endings-1 mended already, 94 of the first 1,000 failed.

| Option | Outcome |
|---|---|
| Send the stop at the drop, with a caveat that names an offset. The stopped end takes writes and throws them away until it tells. | The reviewer's design. Not built. It needs a new negotiation, so each phone of 0.2.0 either counts as another stack, which gave 0 of 80 echoes all their bytes when receipts did that, or keeps every present mechanism beside the new one. A handler that writes until it is refused would also never be refused. |
| Use the caveat only if our half is finishing | Not built. An echo would give up an unfinished half's posted bytes. |
| Have the stopped end tell after 2 s with no movement, read or not | Not built. An outage looks the same. |
| **Keep the wire format, and give every wait a timer** | Chosen. |

**The design.** `streams/stop_waits.rs` has one timer, which follows from a stream's state wherever its sending half changes.

| The wait | ends |
|---|---|
| Our stop is held, and our finished half lacks credit | After 2 s and a probe timeout with no credit. The count of 64 frames is gone. |
| Our stop had a caveat, and our half will have no FIN | With a plain stop once that half has arrived, if the close depends on the peer's reading. |
| The peer's stop had a caveat | As before, and at a plain stop. |

**A bare timer would lose data.** No credit comes in an outage either, nor while either end is paused, and the stop would then cost an echo the rest. So the holder repeats its BLOCKED frames at each check, and its 2 s begin again
whenever an ACK is overdue or it has stalled itself. Those frames also have the peer's handles return the credit of small reads, so a slow reader shows that it reads.

**Results.** No knot fails, and 22,000 fresh plain seeds pass with no change to their checker.

**What it costs.**

- A peer that is quiet and reads nothing for 2 s is now stopped, as the manual always said. Before, it was spared by the bug.
- A phone of 0.2.0 ignores the plain stop behind a caveat, so endings-6 stays until it is updated. On the handles it returns credit for each 8 KiB, so one that reads less than that in 2 s and writes nothing is stopped too.
- A held stop whose half lacks credit sends four small packets a second, for 2 s. Nothing was timed.

Two tests had a reader pause for longer than 2 s and expected no stop. `a_dropped_reader_stops_the_peer_only_once_the_finished_half_has_arrived` now pauses three times for 1.9 s.
`two_ends_that_warn_each_other_go_quiet_and_still_confirm_nothing` demands no notice while the stops go, and the same quiet afterwards.
