# What a tester found in the new turns (turns-2, turns-3, turns-4, turns-6, turns-7)

**Found by** a model that tested the fixes to admission and handshakes, on real processes. [Turns](../turns-in-0.1.0.md) had caused or worsened the first three.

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

**The rest of turns-4 and turns-6.** Under a connection window of 8,000 bytes, a download beside four slow pollers still had under half of its rate. Parked room now lies
[within the credit that is kept back](core-3-4-absent-writers.md) anyway. Among dozens of pollers some still waited over 3 s, so the parked room is now cut into parts that go round in about
four polls. A try may then take only part of a message. Both tests, which had been expected to fail, pass.

**Partly fixed: turns-7.** When 100 streams of small posts overfill a path, those whose backlog had passed 1,200 bytes had an eighth between them, and gaps of 10 s. The line's share now grows
with its length, to a half at 28 streams of one priority, and `many_streams_of_small_posts_all_move_on_a_path_that_they_overfill` finds no gap of 2 s.
The shares are still uneven, since a stream that has never fallen behind gets all that it posts. To the sender that is a tick beside many downloads, which is meant to go first.
`many_streams_of_small_posts_share_a_path_that_they_overfill` is expected to fail.

**A quota was built for it, and dropped.** While eight or more streams were late, and were given half as much again as they could send, each other stream's posts could pass the line
by 600 bytes a round, and turns were 1,200 bytes. The test's streams then had 3,693 to 10,359 bytes, so it still failed. And beside 20 downloads in
small posts, a prompt tick of 62,500 bytes fell to 18,000 to 43,000 in the [matrix](mixes-messages-starve-siblings.md), because those too are given more than they send as they start.
