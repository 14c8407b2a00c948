# Accepted bytes missed their deadline around a loss (seeds-6)

**Found by** the simulator (`P1 deadline`), and traced by a model. None was shown on real processes. The bytes left a round trip or more late, and none was lost.

| Seeds | Cause | Fix |
|---|---|---|
| 3068788 at `72eaa5c`, 1800056613 at `151a6c0` | A message was accepted because it could pass the repairs. But a stream's bytes leave in order, so its *earlier* bytes used that place, and the message took theirs behind 13 KB of repairs. | The earlier bytes pass with it, if together they are a message or may pass. |
| 1800035206 at `7960d35` | During repairs, one message may be accepted beyond what waits. In a shared turn each stream's share came from that room and did not pass, so each made room for the next: 9 KB went into a window of 4. | In a shared turn only what earlier turns left counts as waiting. |
| 3200149719 at `494f3d9` | After reordering, a sender waited 553 ms for a lost packet on a path of 242. The window was then cut under bytes that it had accepted meanwhile. The limit on lateness left out the loss delay's own eighth, and an ACK's delay. | The whole wait is at most two round trips and 25 ms, unless the plain loss delay is longer. |
| 8191, on a tree that was never landed | A sudden queue drew three probes, two of which repeated old bytes. They then filled a window of 3,600 for another round trip. | The lone probe of a first timeout carries accepted bytes, as RFC 9002 6.2.4 advises, if that timeout is short (375 ms without the ACK delay). |
| 3202176785 at `1ec3eaa` | A skipped packet number looked like a gap, and after reordering the receiver held its ACKs behind one for 50 ms. That is all of the deadline's slack. | It holds them for 30 ms at most. `a_gap_holds_acks_for_less_…` in `faults/reordering.rs` failed before. |

1800056613 also accepted more than its window, by a formula that `acebefc` had replaced already.

**Wrong guess.** For 1800035206 we had blamed headers and MAX_STREAM_DATA. A log of each acceptance showed shares of 156, 173, 192, 213 bytes and so on.

**Failed attempt.** With no repeat in any first probe, `a_writer_moves_beside_the_repairs_that_a_cut_left` waited 3.08 s against its 3. On an overloaded gateway a repair that waits
for the next probe waits a whole round, hence the limit to short timeouts.

That test is close to its bound in any case. With the talkers at 36, 38, 39, 40, 41 and 42 messages a second, where it has 40, the longest waits were:

| | Seconds |
|---|---|
| With none of these fixes | 2.0, 2.0, **3.1**, 2.0, **3.1**, **3.1** |
| With all | 2.0, 2.0, 2.0, 2.0, 2.3, 2.5 |
| With all but the first | 2.0, 2.0, 1.1, **3.1**, **3.4**, 2.2 |
| With all but the last | 2.0, 2.2, 2.1, **3.0**, 2.1, **3.1** |

So we take the second row for luck. A writer on another thread can still need a third round of a second beside repairs, at over six times a worker's capacity.

**Tests.** `moorline-core/tests/faults/deadlines.rs`, and `a_shared_turn_accepts_no_more_beside_repairs_than_without_them` in `streams/admission.rs`. Each failed before its fix.

**Cost.** If a whole flight is lost while accepted bytes wait, the first repair leaves a round trip later. Packets that come more than a round trip and 25 ms late count as lost a little sooner. A gap that takes over 30 ms to fill is reported, and another stack then cuts its window. Time not measured.
