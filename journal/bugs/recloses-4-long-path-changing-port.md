# Ticks stalled on a long path whose port changes each second (recloses-4, core-5)

**Found by** a model that tested the fixes to stops and paths, and by one that tested the core's fixes (core-5).

**How it showed.** Ticks at 20 Hz beside a download, over 1 Mbit/s and 600 ms, with a new port each second, came up to a minute apart. With 10% loss, 3 of 50
phones ended with NO_VIABLE_PATH and a reason that blamed the MTU. So did a clean, wide path on which a closing peer withheld one ACK for a minute (core-5).

**Causes**, from scripted traces. Such a path is valid for a tenth of each second, so only the first packet or two after each validation arrive.

| Cause | Fix |
|---|---|
| The download's repairs never ended. Behind them the ticks' backlog counted as bulk and got no room, or was accepted and never sent. | After every eighth repair, and after each validation, the stream that has waited longest and has nothing to repair passes them with up to 1,200 bytes. Every eighth repair ignores priority. |
| After a collapse of the window, 83 KB that the old one had accepted left no room even for a message. | During recovery one message fits however much waits. Letting more in made seed 1800056613 miss its deadline. |
| The verdict "too narrow" never looked at sizes. | Its clock starts again when a full datagram is acknowledged, when any PATH_RESPONSE comes, and when the peer says that it is discarding. |

| Longest gap in 110 s, 8 scripted runs, 600 ms | Before | After |
|---|---|---|
| No loss | 24 to 60 s | 5 to 7 s |
| 10% loss | 8 to 98 s | 7 to 20 s |

**Wrong guesses.** That the ticks' own bytes were abandoned again and again: they were never sent. Our first fix counted repairs toward the line's overdue turn, and
the download took those turns itself. It also did nothing for bytes that were accepted already.

**What is left** is the path's. A server may send an unproved address three times what came from it (RFC 9000 8), and learns of a port half a round trip after it opens.
So a port is of use for its life less one and a half round trips, and from 667 ms that is nothing. At 800 ms and more, one packet in a second or two gets through, and a stream waits
up to a minute for its share of eight.

Letting an unproved address have data as soon as its budget covers 200 bytes, and not a full packet, gained nothing: 5.0 to 7.4 s against 4.3 to 7.4 at 600 ms, and 47 to 70 s against 32 to 88 at 800 ms.

**Tests.** `moorline-core/tests/faults/changing_ports.rs`. Before the fix, the same scenes gave the gaps above and the false ending.
`an_answer_that_a_long_close_leaves_unacknowledged_is_not_taken_for_a_narrow_path`, in `unanswered.rs`, fails without its fix.
`ticks_keep_their_bound_on_a_port_that_lasts_one_and_a_half_round_trips` is expected to fail.

**Cost.** One pass over the streams for every eight repairs. Not measured.
