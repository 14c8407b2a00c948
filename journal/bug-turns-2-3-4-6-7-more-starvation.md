# What a tester found in the new turns (turns-2, turns-3, turns-4, turns-6, turns-7)

**Found by** a model that tested the fixes to admission and handshakes, on real processes. [Turns](turns.md) had caused or worsened the first three.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| turns-2 | Beside a stream of messages, four equal downloads got 47, 19, 0 and 0 kB/s. | Each waiting message put the one cursor back behind its own stream. | Messages have a cursor of their own. |
| turns-3 | At 120 ms, a stream of lower priority got nothing. | Its eighth builds up within one claim, which expired between round trips. | A higher priority's turns count, at half, toward the line's overdue turn. |
| turns-4 | Beside 60 loops that polled every 250 ms, a download used 30% of the path. | Each poller's turn kept room idle for 100 ms, and nothing bounded the sum. | Pollers' turns are *parked*, and keep a third of the window at most. |
| turns-6 | Senders that tried less often than every 100 ms got nothing for 10 s. | Their turns had lapsed, and the first of each tick took the messages' room. | A parked turn lasts 1.1 s, and goes to the poller that has waited longest. A handler's unused turn is parked too. |

**Tests**, in `moorline-core/tests/streams/shares.rs`, in that order: `messages_that_wait_leave_the_order_of_the_downloads_alone`,
`a_lower_priority_moves_although_room_comes_only_once_in_a_long_round_trip`, `loops_that_seldom_poll_leave_a_download_most_of_the_path` and
`senders_that_seldom_try_all_get_turns`. Each failed before.

**Cost.** CPU not measured. Many slow pollers share one third of a window for each poll, so on a short path they get little and wait seconds. Waiting in `send` gives them all that they ask for.

**Only partly fixed: turns-4 and turns-6.** The tester's scripts for turns-2 and turns-3 pass, and one case in each of the other two still fails.
Under a connection window of 8,000 bytes, a download beside four slow pollers has 45 kB/s: it had 17 before the parking, and 108 before there were turns.
Of 20 loops that poll every 250 ms on a short path, one still waits 3.7 s, where it was 11.5. The two tests in `shares.rs` that name a small connection window
and dozens of loops are expected to fail. Room for a sender that cannot be woken must lie idle until it comes, so a larger share for one side is a smaller one for the other.

**Open: turns-7.** When 100 streams of small posts overfill a path, those whose backlog has passed 1,200 bytes count as bulk and have an eighth between them: 0.1 kB/s
against 2.9, with gaps of 10 s. Scaling that eighth by the number that wait would cure it, but would take room from real messages beside many downloads. We did
not build it. `many_streams_of_small_posts_share_a_path_that_they_overfill` is expected to fail.
