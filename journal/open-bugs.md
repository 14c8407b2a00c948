# What shows each open bug

One row for each known issue, of [the README](../README.md#known-issues) and then of [the manual](../docs/known-issues.md), but for those that have a script in [`testbed/known/finds`](../testbed/known/finds/README.md). A test is expected to fail (`#[should_panic]`), so a fix
makes itself known. A case is one of [`testbed/known`](../testbed/known/README.md), on real processes. **None** means that nothing
in the repository is expected to fail for it, so nothing would notice a fix or a change for the worse. Where an ID's file in
[bugs/](bugs/README.md) tells of a fix, the row is what that left.

## Lost data

| ID | Issue | Shown by |
|---|---|---|
| known-3 | A killed gateway loses what it had acknowledged and … | `a_killed_gateway_loses_nothing_that_it_has_acknowledged`. Case `known-3`. [A limit](limits-of-raw-groups.md), by a proof. |
| admitted-1 | A member can have had `Ok` for it … | `a_close_is_not_ok_before_the_log_has_an_unfinished_streams_messages`, `a_finished_stream_is_not_delivered_while_its_relay_reads_nothing` |
| known-4 | A replaced process that is killed … | Case `known-4` |
| known-2 | An acknowledged message goes unheard if all of its … | `a_message_is_heard_although_its_only_listener_is_cut_off_until_it_has_had_code_3`. [A limit](limits-of-raw-groups.md), by a proof. |

## Wrong answers

| ID | Issue | Shown by |
|---|---|---|
| raft-reading-1 | A clone of a whole machine that keeps its … | `a_full_clone_does_not_replace_an_original_that_is_cut_off`. [A limit](limits-of-control.md): it looks like a disk that has moved. |
| raft-reading-2 | Most voters that are restored from backups together elect … | `nor_do_they_while_all_that_know_better_are_away`. [A limit](limits-of-control.md): it looks like a power cut. |
| partings-3 | A closed member can hear later messages: other gateways' … | `a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards`. [A limit](limits-of-raw-groups.md), by a proof. |
| chronicle-5 | A kick or a close that its player has not heard of … | `known_issue_a_lost_log_forgets_a_kick_that_its_player_had_not_heard_of` |
| seating-5, reports-3 | A closed session that still has messages … | `a_closed_session_that_still_has_a_message_does_not_replace_its_successor`, `known_issue_the_first_device_to_resume_wins_if_each_comes_from_another_log` |
| backend-2 | A phone of 0.3.0 whose first welcome is lost … | **None.** |
| chronicle-3 | A brief message that waits for a stalled log … | `a_brief_message_that_outwaits_its_lifetime_for_a_stalled_log_is_not_heard` |
| known-6 | `delivered` is `Ok` for bytes that a browser … | Case `known-6` |
| K21 | A gateway whose clock stops while it is cut off … | **None.** |
| chronicle-8 | When a machine dies among four or more … | `known_issue_among_four_gateways_one_takes_all_of_those_snapshots` |

## One stranger harms others

| ID | Issue | Shown by |
|---|---|---|
| ledgers-3 | A flood of abandoned handshakes can overfill a slow … | `nor_do_they_behind_a_deep_queue` |
| known-31 | Connections that leave bytes unread keep newcomers from their … | **None** is expected to fail. `half_messages_on_many_connections_keep_only_their_own_networks_out_and_newcomers_end_none_of_them` shows the first. |
| known-37 | The memory budget counts neither the receive buffers of … | **None.** |

## Overload

| ID | Issue | Shown by |
|---|---|---|
| known-38 | Streams can wait over 3 s on a worker … | `streams_keep_moving_under_that_quota_on_a_worker_that_has_nearly_all_its_places_taken`. Case `quota`. None for [the surge](bounded-queue.md). |
| known-66 | Past seven eighths of the memory budget, a room … | `a_room_of_only_long_messages_goes_on_past_seven_eighths_of_the_budget`, `a_room_of_only_long_messages_goes_on_once_the_budget_is_nearly_spent` |
| known-44 | Once the application has left a budget's worth unread … | `senders_wait_before_any_unread_byte_goes_for_memory`. [Why it is a limit](places-and-backlogs.md#bytes-that-the-application-leaves). |
| known-41 | If `connections_per_worker_max` is raised, and 125,000 phones of one … | `a_mass_move_stalls_no_stream_on_a_worker_whose_limit_was_raised` |
| crowd-100795 | When many phones change network at once, a full … | `a_message_that_a_full_socket_drops_in_a_mass_move_is_answered_within_three_seconds`, `so_is_one_in_another_such_crowd` |
|  | While memory is short, a receive rate can stall … | `every_stream_moves_under_a_receive_rate_while_memory_is_short` |
| known-42 | On an overloaded worker, members of loud, large rooms … | Case `halls` |
| copies-1, 2 | Rooms can wait over 10 s while the links … | `known_issue_saturated_links_make_long_waits`, `known_issue_stalls_in_turn_add_up` |
| known-19 | No more than 100 gateways have run. Dozens of … | **None.** [0.2.0's runs](replacements-traced.md#400-gateways-again). |
|  | One slow machine delays every gateway's rooms … | **None.** [A hundred machines](a-hundred-gateways.md#a-hundred-machines). |
| known-39 | From 80% load, a brief slowdown can delay messages … | **None.** [The trace](short-backlogs.md), [the runs](replacements-traced.md#at-80-load), and [those at 70%](a-hundred-gateways.md#a-rolling-restart). |
| known-45 | Past a worker's capacity, requests on new streams wait … | Case `bystanders`, for the requests |
| known-47 | While other phones surge, a few quiet ones wait … | Case `bystanders` |
| known-58 | In an overload the allocator can keep 75% more … | Case `memory` |
|  | In one simulated room, a gateway still held 227 … | `a_room_that_all_have_left_holds_nothing` |

## Stalls and lost connections

| ID | Issue | Shown by |
|---|---|---|
|  | Rooms slow down if the links between gateways lose … | `a_gateway_hands_loud_rooms_over_within_five_seconds_on_lossy_links`. `links_that_lose_and_reorder_packets_slow_publishers_down_and_lose_no_message` shows the wait. |
| surges-5 | Streams that poll `try_send` every 50 ms or less … | `equal_uploads_share_evenly_however_long_a_frame_is`, `higher_priorities_go_first_in_a_crowd_and_leave_it_a_share`, `lower_priorities_that_poll_move_beside_tasks_that_await` |
| known-18 | If a phone's networks keep failing just after they … | `networks_that_go_just_as_they_answer_do_not_use_up_the_clients_ids` |
| dials-11 | A phone that has changed address, and whose UDP … | `and_on_a_longer_path` |
| known-43 | If a NAT changes a phone's port every round … | `ticks_keep_their_bound_on_a_port_that_lasts_one_and_a_half_round_trips`. Case `hopping` |
|  | If its peer has gone, an aborted connection keeps … | `an_aborted_connection_is_freed_once_its_peer_must_have_timed_out` |
|  | A split of the cluster can give gaps, as … | `testbed/resume/faults.py`'s `split --for-s 14 --seconds 36 --rough --phones 600` has gaps, probably for this cause. CI does not play it. It follows from [the end of the search](zones-that-are-cut-off.md#what-is-left). |
|  | On 7 overloaded cores, 20,000 sessions of one gateway … | **None.** [The recorder may have been the slower end](last-record-of-sessions.md). |
|  | After a fault, a session's `close` once took 6 … | **None.** `--resume --cluster --seed 179959840000097` shows it at 594fede9, and plays differently since. It is not traced. |
| rooms-8 | While a long message crosses, it holds up the … | **None** is expected to fail. `another_room_goes_on_beside_a_long_message` shows that other shards go on. |
| known-20 | A gateway that dies while connections move to it … | `a_phone_is_reset_although_the_target_that_died_with_its_move_stays_dead`, `so_it_is_once_a_target_that_stays_dead_has_been_silent_for_the_idle_timeout` |
|  | A raw member gets code 3 if its room … | `known_issue_a_slow_move_in_a_loud_room_loses_its_place`, `known_issue_it_misses_a_part_of_a_loud_one`. [Why](memory-of-the-logs.md). |
|  | None of a gateway's connections moves while a raw … | `and_its_connection_moves_all_the_same`, for slow links, and `a_backlog_keeps_no_stranger_from_moving`. `a_connection_whose_record_has_waited_in_vain_is_served_where_it_was` and `all_copies_of_a_log_outstay_their_deadline_if_they_are_stopped_behind_a_cut` show the waits. |
| known-24 | Dropping a reader stops another QUIC stack's sending at … | `the_acks_that_waited_behind_such_a_fin_keep_the_spacing_of_their_packets`, for the rate. `so_does_it_if_the_peer_reads_nothing_for_3_s` |
|  | After its gateway's pause of 8 s, a quinn … | `a_member_may_stay_silent_after_its_gateways_pause_for_as_long_as_that_lasted`. [A cure that failed](bugs/silent-after-our-pause.md). |
| known-25 | A member that reads promptly is reset as too … | `a_member_that_reads_at_once_keeps_up_with_a_room_that_its_window_can_carry` |
|  | If the network drops AF_XDP's frames to phones … | **None.** `frames_that_reach_nobody_are_noticed_beside_a_neighbour_that_answers` shows [the part that is cured](choosing-the-datapath.md#what-a-tester-found). |
| known-28 | Behind a balancer that rewrites addresses, a phone that … | `two_gateways_with_one_number_do_not_reset_each_others_phones`. None for the balancer. |

## Deploys and restarts

| ID | Issue | Shown by |
|---|---|---|
|  | A machine that … | `testbed/resume/faults.py`'s `power-cut`, which CI does not play. It [follows](limits-of-control.md) from never replacing a log that may be alive. |
|  | While one gateway is silent, another that restarts sends … | **None** is expected to fail. `a_restart_beside_a_dead_gateway_resets_once_that_is_restarted_or_removed` shows the wait, which is [a limit of moves that two gateways commit alone](limits-of-control.md). |
|  | A take-over by a build without `Rooms` closes a … | **None.** [Why it closes](rooms-layer.md#a-stream-with-no-first-byte-in-a-roll-back). |
|  | In a lone gateway's take-over every session joins its … | **None.** [The runs](rooms-layer.md). |
| known-56 | A cluster refuses take-overs. So deploying a gateway, or … | `a_take_over_leaves_its_gateway_in_the_cluster` |
| known-27 | In a take-over, a task that holds a stream … | `a_peer_whose_request_takes_longer_than_the_take_over_waits_keeps_its_connection` |
| known-48 | At 50,000 phones, or short of CPU, a take-over … | `a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms`. Case `deploy`, `starved-deploy` |
| known-59 | A take-over can fail if megabytes of parked state … | `a_server_hands_over_if_its_host_steps_two_workers_on_one_thread_five_times_a_second`. None for parked state. |
| known-29 | A gateway that is killed while its disk hangs … | `nor_do_those_queues_keep_one_in_another_pid_namespace_from_starting` |

## Clients

| ID | Issue | Shown by |
|---|---|---|
| specs-7 | Outside a cluster, a connection that must switch between … | `it_does_so_behind_many_living_servers_too` |
| specs-6 | On Windows a dial waits for an unanswered AAAA … | **None.** [Only Android can ask a given network](dialling-a-name.md). |
|  | A session in a quiet room is late to … | **None.** [What narrowed it](sessions.md#slower-rooms), and [a cure to try](limits-of-peers-and-hosts.md#what-the-second-reader-refused). |
| sleepers-1 | Outside a cluster, a phone that sleeps through several … | Case `sleepers-1`. [What is left of dials-2](last-record-of-pages-and-bulk.md#finds). |
| known-60 | With 2% loss, some 3% of a dead gateway's … | Case `parted-matches` |
| checks-2 | If a route dies only from phone to server … | Case `checks-2` |
| known-62 | A client whose certificate chain is over 8 KiB … | `a_client_with_a_large_chain_resumes` |
|  | A client that you step once a frame sends … | `a_sender_with_frames_gets_nearly_all_that_its_buffer_lets_through` |
| known-30 | tokio prints one panic if you connect in a … | `nor_does_anything_panic_beside_a_runtime_that_has_one` |
| known-64 | So that no discarded byte is acknowledged, some ACKs … | **None.** [Why](withheld-acks.md). |

## Expected failures with no row

`halves_of_different_connections_are_not_parked_together` and `a_member_is_not_parked_with_another_stream` test a documented panic. So do two tests of `moorline-patience`.

These show limits [of peers and hosts](limits-of-peers-and-hosts.md) or [of paths](limits-of-paths.md): `a_replaced_process_does_not_wait_for_ever_for_a_task_that_holds_a_stream`, `tasks_that_publish_through_the_group_keep_their_places_in_line`,
`a_secret_whose_grace_is_over_stays_forgotten_after_a_restart_without_hints` and `a_quiet_phone_without_keep_alives_gets_its_message_after_a_longer_outage`.

The cases `known-23`, `pages-2`, `pages-4`, `pockets-1` and `icmp-1` show [other programs' bugs](../docs/other-programs.md), for which there is [evidence](limits-of-peers-and-hosts.md#other-programs-bugs).
So does the scene `lossy_roamers` of `testbed/stock`, which CI does not play: [the record](last-record-of-stock-phones.md#finds) has its cause.

Silent phones that restart hints missed in [one run of the audit](words-and-hooks.md#the-audits-unjudged-rules) have no row, since the likely cause was reverted.
