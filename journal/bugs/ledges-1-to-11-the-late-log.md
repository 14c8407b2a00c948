# ledges-1 to 11: what a tester found in and beside the log of late calls

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built. The log caused ledges-9 and made ledges-1 ten times likelier,
and the fix of dials-6 caused ledges-7. The others were there before, or are what the log had missed.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 1, lost | A replaced process exited when it might, and an older one stopped relaying for good, in one deploy of four. A lack of descriptors did the same. | An unanswered call was taken for the successor's end. The replaced server had first waited 50 ms for logs that it no longer read. | It answers at once. A call to read on is repeated, and so is a dial that lacked memory or descriptors. |
| 2, lost | With three generations, a FIN passed an older process's post, 7 of 7 times. | An ending in one log read the others, and the logs had no common order. | Items are stamped, and the logs are merged. |
| 3, lost | A drain's close passed a late post. | Only the call of `drain` read on. | Each of its closes does, and waits a turn for what that has queued. |
| 4, hang | An old process that was paused in a call held up all logs for 10 s. | The reception's thread also read the logs. | They have a thread of their own. |
| 5, hang | A killed process's log stayed unread while another process kept calling. | The same | The same |
| 6, wrong | 60 of 60 members heard what was published after their late finish. | The finish went by the connection's queue, and the publication straight to the group. | The reader fixes the member's end at once, and a late close's too. |
| 7, lost | A turn's post had another thread's `finish` pass that thread's closure, in 40 of 40 streams. | The count of the turn's own calls included those just applied. | It is compared before any is applied, and only so many are taken. |
| 8 | `move_to_gateway` in a freeze ended its connection. | It was a closure, which cannot pass. | A take-over drops it. |
| 9, wrong | One thread's posts came as 79, 81, 82, 80. | A queue with an older process's post was copied whole to the newer one's log. | The last records are written first, and the log takes only what follows them. |
| 10, **open** | Over 16 MiB of late posts reset a reader that kept up. | The log is read into the queue with no regard for its bound. | None was tried. Both ends get an error. |
| 11 | A writer's `join` passed late posts, which then reset the stream. | Only a turn's join read on. | Both do. |

**Tests.** Each but that of ledges-10 was seen to fail with all of these fixes undone at once, and to pass with them. Those of 1, 4, 5 and 8 use real sockets, and demand no speed.

| ID | Test |
|---|---|
| 1 | `an_old_process_calls_again_if_its_call_to_read_on_ends_unanswered`. The replaced server's prompt answer and the lack of descriptors have none. |
| 2 | `the_posts_of_two_old_processes_keep_the_order_of_their_calls` |
| 3 | `a_drains_close_follows_what_was_posted_late_after_the_drain_began` |
| 4 | `callers_that_are_paused_before_their_first_word_hold_up_no_log` |
| 5 | `a_log_that_nobody_calls_for_is_read_while_another_process_keeps_calling`. On a busy machine it could pass without the fix. |
| 6 | `a_member_does_not_hear_what_is_published_after_its_late_finish`, and `…_late_close` |
| 7 | `a_turns_post_does_not_have_another_threads_finish_pass_that_threads_closure` |
| 8 | `a_wish_to_move_after_the_last_records_does_not_end_its_connection` |
| 9 | `a_late_post_that_a_second_freeze_finds_in_a_queue_stays_ahead_of_the_same_threads_next`. The script has its own copy of the freeze's order, which was undone too. So it does not guard that order in `predecessor.rs`. |
| 10 | `a_backlog_of_20_mb_of_late_posts_reaches_a_reader_that_keeps_up` is expected to fail. Its control, in which the log is read as it grows, passes. |
| 11 | `a_writers_join_follows_what_an_earlier_process_has_posted` |

`late_posts_past_half_of_the_memory_budget_reset_their_stream_through_a_log_too` demands that bound with a log, and passes.

**A lead**, seen only in a script. Once the old process's workers have ended, its `Member::finish` is dropped, while its publications still pass. The member gets those, and no FIN.

The tester's 13 scripts for the fixed bugs had each failed, and each passed one run afterwards. Two runs of its soak, with 96 processes, kills, pauses and failed deploys, found nothing wrong.

**Cost.** One thread while an old process lives, a clock's reading for each late item, and one more job for each worker in the freeze. Not timed.
