# A second reading of every check that 0.2.0 changed

A test may be retired only if it demands the impossible, and no check or promise may be looser than 0.1.0's unless somebody who did not write the change
agrees. This is that reading. It compared the names and bodies of all 1,574 tests of `20c7414` with today's, and read the differences in the simulator's
rules, the planted bugs, the audit, CI and the promises. 91 names had gone. The authors' own lists missed two that mattered.

## Objections

| What had changed | Why that was too loose | What stands now |
|---|---|---|
| `P1 given up` let a drain stop streams from its start | The checker had always taken a drain's start for its close. So `P1 deadline`, `P5 progress`, `P5 stall` and a close's verdict were waived too, for what is now up to 25 s of service. | A draining connection is judged as an open one until the drain's own word allows its close. That needs no hook in the transport. |
| It let a close stop another stack's stream at any time | The manual promises to spare it for a quarter of `close_timeout`, if its other half is on its way. | A rule demands that. |
| The deadline past 56 stops had become an exception in P1 | It was a known bug, and its test was mended only for unfinished streams. | A known issue again, with a test of 100 finished streams that fails, and one of 56 that passes. |
| Two tests of `readiness.rs` went with version 1 | They tested a signal just past the point of no return, which every version has. | Both are back, at *taken*. At *go* they failed, rightly: the successor can still end there at no cost. |
| `…_only_by_its_rate_…` had half its rate | The reason was true: at 100 KB/s the outage overflows the backlog. But that needs a larger backlog, not a lighter load. | 100 KB/s, with `backlog_max` at 1 MiB. |
| The new test of a drain's missed close has a phone that uploads | Its repeats draw the close, so it passed with the close sent only once. The retired test's phone was quiet. | A twin with a quiet phone, which fails with that bug. |
| `one_unsaved_reader_…` was ported to direct calls of the annex | No take-over ran, so it passed with everybody held through the 5 s of grace. | A twin with a real take-over. Its bound on time is a lower one, so a busy machine cannot fail it. |
| `a_long_recv_to_end_is_not_copied_in_the_freeze` had no successor | Its mechanism is gone, but nothing passed 200 MiB any more. | A quiet connection's state of that size passes. With a change in the freeze the take-over failed, which is a known issue. |
| The crowd of idle movers had 15 s to recover, where others have 5 | It did not need them. 300 such crowds passed with 5 s, 23 of 48 with 3 s, and none of 48 with 2 s. | 5 s, and the exception has left the promise. |
| The sessions' fault test changed address only after a validation, since a seed had failed | That narrowed a workload to pass. | The hasty workload stands beside it, as an expected failure. |
| `half_a_message_…` went from 100 ms to 1.2 s | A lasting stream has its second, but no more than that. | 1.1 s, and a name that says so. |
| Two open bugs had dropped out of the known issues | A slowed worker's late reset, and a successor that hangs in `on_taken_over`. | Both are listed. |
| A task that drops its reader and then stores now needs a stay | The manual did not say so. | It does. |

The tightened rules found no fault in the transport: 20,000 seeds that were all made drain-heavy passed, and so did 10,500 ordinary ones.

## Agreed

| What changed | Why it stands |
|---|---|
| A dropped reader's stop no longer has to wait for a paused reader | That peer does just what one does that awaits its outcome first, and a test of 0.1.0 demands that this one be told. The new test bounds the stop on both sides. |
| quinn's late `stopped()` | quinn has freed the stream, so only never acknowledging would pass. The new test runs on a clean loopback, and passes even if the FIN's ACK does not wait for the stop's. Four scripted tests catch that. |
| A drain's code, for a phone that is out of reach until the end | No process is left to send it. |
| `P1 given up` lets a dropped reader stop another stack at once, and `judge_withholding` is gone | The alternative was a false confirmation. The refusal that the rule bounded no longer exists, nor does its planted bug. The cost is real, is in the upgrade steps, and `discard` avoids it. |
| A Moorline peer's FIN in a close gets a stop with a caveat | When its sender *hears* is judged as before. |
| `P5 late ACK` waits for a validation, and looks at every withheld packet | Every other ACK waits so. It also lost a round trip of slack, and now judges a closing Moorline peer. |
| Three pinned seeds became scripts | A seed turns into another run with any change. |
| `judge_drained` became `check/drains.rs` | A request had a sixteenth of the drain, and now has half at least. |
| `a_close_that_waits_only_for_acks_…`, `another_stacks_early_answer_is_refused_…`, and 120 finished streams that are now `Stopped` | They demanded a mechanism. Their successors demand that nothing is confirmed. |
| Tests of drains call `set_lasting` or finish their streams, and a paused upload holds the close | The old ones demanded the guess. |
| A vanished uploader holds a drain for 41 s, not 31 | The drain sends no PING of its own, so this is P2's bound of 40 s. |
| A member that has not left gives `delivered: false` | It errs on the safe side, and is an upgrade step. |
| The 46 tests of `take_over_tokio_io.rs`, and the 22 beside them | Each promise has a test in `take_over_handles/`. A held stream used to fail the take-over or the stream, and now ends its connection, with every acknowledged byte still readable. "Needs no save" was the promise that lost data. |
| The tests of version 1, of `pausable`, and of the reload that only version 1 needed | Version 1 is refused, and that is tested. No code reads `/proc/uptime` for a take-over any more. |
| The unit test of `slow_members` sets the lag by hand | If a successor forgets that lag, `a_member_on_a_slow_path_is_reset_although_its_server_is_replaced_every_second` fails. |
| `a_stale_record_of_erasure_…` asks before the restart | It still fails if the stale record is believed. |
| CI runs `first-data-cut` with `--control` | That can fail, and the case itself could not. |
| The audit's `P2 whole timeout` leaves out what is noted as a connection ends | The record shows the echo stuck in a send for its last 9 s. Bytes that are read that late still count, from when the phone sent them. |
| The audit excuses unread bytes if the old process, in which their connection had ended, is killed after its commit | 0.1.0 passed those on, and a kill of the successor then lost them. Either way one process has them, and the bound of 1 s is that of any kill. The manual says so. |
| The audit's `P4 listener` lets `accept` end after a hand-over | That is now its documented end. |
| A failover's candidate waits 2 s behind a drain, not 41, and a session's close takes half a second longer | Both tests are new in 0.2.0, and the old figures were the bugs. |
| In seeds of moves, a phone that no gateway holds has 20 s more to time out | P2 makes a timeout three probe timeouts at least, so the first bound was wrong. Held phones and mild seeds keep it. Only one of the two seeds that failed was traced. |
| The new crowd was sized after larger ones failed, and crowds from 11 up are other kinds | No old scene changed, and no test pins a crowd past the twelfth. 120 crowds pass. The larger scenes' waits are a known issue. |
| The gateway's exit status under systemd, `--drain-timeout 2s` in one test, and a second datagram in an AF_XDP test | None weakens an assertion. |

## Left open

- The audit's `P1 true error` excuses any stop with the dropped code once a Moorline phone has closed. A close stops only a stream that the server has finished, and the rule
  should ask for that. No record with such a case was at hand to try it on.
- The audit still lets a successor be told an end again, which 0.2.0 no longer does. That excuse is as old as 0.1.0, and could go.
- [Some known issues](open-bugs.md) have no test.

## The 23 tests of lost data and wrong answers

| Tests | Now |
|---|---|
| `a_task_that_awaits_its_store_…`, `a_close_that_crosses_a_freeze_confirms_no_half_…`, `an_end_that_was_told_…` | Pass under their names, with parks |
| `a_save_on_a_finished_answer_…` | `nothing_that_the_other_half_does_excuses_a_reader_that_is_held` |
| `a_ticks_save_does_not_excuse_a_reader_that_was_dropped` | `a_stay_keeps_a_connection_here_…`, `without_one_the_connection_passes_…` and `nor_if_their_tasks_drop_the_reader_…` |
| `one_unsaved_reader_…` | `a_stream_that_is_never_parked_holds_no_other_back` and `nor_does_a_take_over_hold_any_back_…` |
| `a_roll_back_that_is_abandoned_…` | `a_take_over_that_is_abandoned_costs_no_stream` |
| `a_group_takes_the_last_bytes_…`, `a_relays_old_task_ends_…` | Pass under their names |
| `a_slow_download_in_small_pieces_…`, `…_just_before_a_drain`, `…_only_by_its_rate_…`, `the_first_short_message_…` | Pass under their names |
| `…_finished_in_its_flush`, `…_a_member_that_was_stopped`, `a_peer_that_knows_no_notice_…` | Pass under their names |
| `a_handshake_that_an_outage_has_held_up_…`, `a_scrape_connection_that_is_kept_…` | Pass under their names |
| `a_close_after_version_1_…` | Version 1 is refused. Its scene passes as `a_close_does_not_answer_for_a_member_that_had_left`. |
| `a_successor_of_version_1_that_declines_…` | Version 1 is refused. Its scene passes as `a_handler_that_the_successor_does_not_restore_…`. |
| `a_dropped_readers_stop_waits_…` | Retired, for `a_reader_that_has_answered_early_and_pauses_…` and `a_discarded_answer_is_confirmed_…` |
| `quinn_is_told_…_asks_late` | Retired, for `quinn_is_told_of_a_stop_however_late_it_finishes_…` |
| `a_phone_that_is_out_of_reach_until_…` | Retired, for `a_phone_that_is_out_of_reach_in_a_drain_…` and `a_quiet_phone_hears_the_code_if_it_is_back_…` |

## Can the replacements fail?

Each bug was planted alone, by hand.

| Planted bug | Tests that failed |
|---|---|
| A connection passes although a stream is held | 8 |
| One parked half excuses a held one | 2 |
| A change after a copy asks for no other | 3 |
| A take-over that fails wakes nobody | 2 |
| Parked streams are held through the grace | 2 |
| The freeze does not wait for tasks under way | 5 |
| What stayed behind does not delay the exit | 6 |
| A paused reader hears of a stop after 1.5 s, or after 99 | 1, and 2 |
| A drain's close is not repeated | 4 |
| A close acknowledges what it discards | 13 |
| Another stack's FIN is acknowledged before its stop has been | 4 |
| A successor forgets a slow member's lag | 1 |
| A stale record of erasure is believed | 1 |

## The simulator's planted bugs

These 25 patches are new or refreshed since 0.1.0, and all were caught. The others were not run again, nor were those of moves between gateways, which came later.
The first two are for the tightened rules. The second survived 10,000 seeds under the rules as they were. We expected the same of the first, and were wrong: the old rules
caught it, and a variant too, as `P1 false error`. So no planted bug yet shows what judging a drain as open has gained.

| Planted bug | Seeds to catch it | Caught by |
|---|---|---|
| A drain stops another stack's stream while it should serve it | 92 | P1 given up |
| A close stops another stack's stream at once, while it delivers the other half | 1255 | P1 given up |
| A close stops the streams that still bring data | 203 | P1 given up |
| A drain takes every stream for a lasting one | 92 | drain cut |
| A drain's notice is not sent again when it is lost | 2343 | drain notice |
| A drain waits for lasting streams too | 1012 | drain held |
| A dropped reader stops the peer while its other half is on its way | 4 | P1 given up |
| Discarded bytes are acknowledged with no notice ahead | 4 | P1 false confirmation |
| Probes back off without a bound, so streams stall on a path that is back | 58 | P5 progress |
| Bytes that cross a stop are confirmed | 4 | P1 false confirmation |
| Waiting datagrams keep their padding, and pass their limit | 12 | P5 memory |
| A judge takes a beat again | 5 | out in time |
| A restarted judge's old lease counts, and its old roll does not | 227 | two homes |
| Half of the judges are enough | 7 | two homes |
| A restarted judge gives leases at once | 3 | two homes |
| Answers are read before the lapse is noticed | 177 | cluster term |
| A lease counts from the latest beat, whichever was answered | 22 | two homes |
| A message that its user leaves is dropped | 1 | link order |
| The old judges stop counting as soon as the list changes | 106 | needless out |
| A newcomer has its lease before the members know of it | 1 | two homes |
| A judge holds a place no longer than the lease lasts | 389 | two homes |
| Only the minting secret is accepted | 2 | cluster heals |
| A full channel's user is not told of room | 1 | cluster events |
| A link that gets no answer waits for its idle timeout | 4 | cluster events |
| A view is good until the clerk runs again | 4 | two homes |
