# What shows each open bug

One row for each of the [known issues](../README.md#known-issues), in their order. A test is expected to fail (`#[should_panic]`), so a fix
makes itself known. A case is one of [`testbed/known`](../testbed/known/README.md), on real processes. **None** means that nothing
in the repository is expected to fail for it, so nothing would notice a fix or a change for the worse. Where an ID's file in
[bugs/](bugs/README.md) tells of a fix, the row is what that left.

## Lost data

| ID | Issue | Shown by |
|---|---|---|
| known-3 | A killed gateway loses what it had acknowledged and … | `a_killed_gateway_loses_nothing_that_it_has_acknowledged`. Case `known-3`. [A limit](limits-of-raw-groups.md), by a proof. |
| known-1 | A fault that takes both of a room's keepers … | `a_partition_that_takes_both_keepers_loses_no_message` |
| unkept-500124 | In 1 of 500 simulated runs with many faults … | `a_living_gateways_message_is_heard_although_logs_have_one_copy`, for the stall. **None** for the loss. |
| heirs-2 | If one keeper dies while the other is away … | `a_keeper_that_was_cut_off_when_the_other_died_loses_no_message_of_its_own_phone`, `nor_if_their_members_move_meanwhile`, `a_member_that_has_moved_loses_no_message_if_one_keeper_dies_and_the_other_is_paused_twice` |
| vigils-2 | A gateway that is cut off loses its phones' … | `a_gateway_that_is_cut_off_loses_no_message_if_all_others_are_stopped_at_once`, `an_ended_log_waits_for_a_gateway_that_is_cut_off_if_its_holders_started_after_the_cut` |
| annals-1 | In a cluster that is short of CPU, with … | Case `annals-1` |
| known-2 | An acknowledged message goes unheard if all of its … | `a_message_is_heard_although_its_only_listener_is_cut_off_until_it_has_had_code_3`. [A limit](limits-of-raw-groups.md), by a proof. |

## Wrong answers

| ID | Issue | Shown by |
|---|---|---|
| known-7 | A start of all listed gateways while others run … | `a_fresh_start_that_unlisted_gateways_cannot_hear_founds_no_second_cluster` |
| raft-reading-1 | A copy of a gateway's disk takes its place … | `a_sole_voters_copy_that_starts_behind_a_cut_does_not_take_its_number`. [A limit](limits-of-control.md): it looks like a disk that has moved. |
| raft-reading-2 | Most voters that are restored from backups together elect … | `nor_do_they_while_all_that_know_better_are_away`. [A limit](limits-of-control.md): it looks like a power cut. |
| asides-4 | A message that has waited for both of its … | `a_message_that_has_waited_for_both_keepers_is_passed_by_no_later_one`, `a_message_that_is_accepted_after_a_members_greeting_does_not_wait_for_an_earlier_logs_keepers` |
| tallies-1 | If a gateway with over 16 KiB of a … | `nor_does_it_pass_a_backlog_that_is_too_long_to_take_along` |
| partings-3 | A closed member can hear later messages: other gateways' … | `a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards`. [A limit](limits-of-raw-groups.md), by a proof. |
| diaries-2 | Behind a slow link, or after its gateway's pause … | `a_member_gets_nothing_that_another_gateway_had_confirmed_before_it_joined` |
| known-12 | Just after a gateway's pause or cut, a close … | **None.** [One run of 0.2.0](outside-check-of-0.2.0.md#the-last-two-runs), untraced. |

## One stranger harms others

| ID | Issue | Shown by |
|---|---|---|
| ledgers-3 | The first second of a flood of abandoned handshakes … | `nor_do_they_behind_a_deep_queue` |
| known-31 | Peers that leave bytes unread, or reconnect quickly, can … | `small_half_messages_on_many_connections_cannot_keep_incoming_connections_out`, `a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out` |
| known-37 | No budget counts handshakes once they are admitted, links' … | `they_do_so_when_others_take_memory_after_them`, for the handshakes |

## Overload

| ID | Issue | Shown by |
|---|---|---|
| known-38 | With a quarter of the CPU that they need … | `streams_keep_moving_under_that_quota_on_a_worker_that_has_nearly_all_its_places_taken`. Case `quota`. None for [the surge](places-for-a-round.md). |
| known-66 | Past seven eighths of the memory budget, a room … | `a_room_of_only_long_messages_goes_on_past_seven_eighths_of_the_budget`, `a_room_of_only_long_messages_goes_on_once_the_budget_is_nearly_spent` |
|  | A very slow gateway that is short of memory … | `and_keeps_all_of_its_members_whenever_that_begins` |
| known-44 | Once the application has left a budget's worth unread … | `senders_wait_before_any_unread_byte_goes_for_memory`, `nor_does_it_with_a_receive_rate_of_twice_what_phones_send`. [A cure failed](waiting-for-memory.md). |
| known-41 | If `connections_per_worker_max` is raised, and 125,000 phones of one … | `a_mass_move_stalls_no_stream_on_a_worker_whose_limit_was_raised` |
| crowd-100795 | In 1 of 1,000 simulated crowds, a full socket … | `a_message_that_a_full_socket_drops_in_a_mass_move_is_answered_within_three_seconds` |
| known-42 | On an overloaded worker, members of loud, large rooms … | Case `halls` |
| copies-1, 2 | In a cluster that runs itself, rooms can wait … | `known_issue_saturated_links_make_long_waits`, `known_issue_stalls_in_turn_add_up` |
|  | A gateway that reads its sockets most of a … | `nor_does_its_own_lateness_ever_fail_a_dial` |
| known-19 | After dozens of faults at once among 400 gateways … | **None.** [0.2.0's runs](replacements-traced.md#400-gateways-again). |
| known-39 | From 80% load, a slow moment can delay messages … | **None.** [The trace](short-backlogs.md), and [the runs](replacements-traced.md#at-80-load). |
| known-45 | From twice its capacity a worker delivers up to … | Case `bystanders`, for the requests |
| known-47 | Beside a surge, a few quiet phones wait 1 … | Case `bystanders` |
| known-58 | In an overload the allocator can keep as much … | Case `memory` |

## Stalls and lost connections

| ID | Issue | Shown by |
|---|---|---|
|  | A gateway that loses half of its packets stalls … | `a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere` |
| reckoners-1 | On links with a 40 ms round trip and … | **None.** |
| surges-5 | Streams that poll `try_send` in frames of 50 ms … | `equal_uploads_share_evenly_however_long_a_frame_is`, `higher_priorities_go_first_in_a_crowd_and_leave_it_a_share`, `lower_priorities_that_poll_move_beside_tasks_that_await` |
| known-18 | Networks that keep going just as they answer, in … | `networks_that_go_just_as_they_answer_do_not_use_up_the_clients_ids` |
| dials-11 | After new addresses, a phone whose UDP drops large … | `and_on_a_longer_path` |
| known-43 | Behind a port that changes every round trip or … | `ticks_keep_their_bound_on_a_port_that_lasts_one_and_a_half_round_trips`. Case `hopping` |
| rooms-8 | A long message holds up the other rooms on … | `another_room_on_its_link_goes_on` |
|  | On a link between gateways with a round trip … | `a_member_behind_a_slow_link_is_greeted_within_two_and_a_half_round_trips` |
| known-20 | A target that dies in a move ends up … | `a_phone_is_reset_although_the_target_that_died_with_its_move_stays_dead`, `so_it_is_once_a_target_that_stays_dead_has_been_silent_for_the_idle_timeout` |
| tallies-5 | A member whose move has no answer gets code … | `a_member_whose_move_has_no_answer_keeps_its_place_in_a_loud_room` |
|  | A raw member gets code 3 if its room … | `known_issue_a_slow_move_in_a_loud_room_loses_its_place`. **None** is expected to fail for the pause: a copy drops a silent gateway's feed after 10 s while memory is short, and after 2 s once no history is left. |
|  | While a shard to which a gateway has published … | **None** is expected to fail. `a_connection_whose_record_has_waited_in_vain_is_served_where_it_was` and `all_copies_of_a_log_outstay_their_deadline_if_they_are_stopped_behind_a_cut` show the waits. |
| known-24 | Dropping a reader stops another stack at once, so … | `the_acks_that_waited_behind_such_a_fin_keep_the_spacing_of_their_packets`, for the rate. `so_does_it_if_the_peer_reads_nothing_for_3_s` |
| known-25 | A member that reads promptly is reset as too … | `a_member_that_reads_at_once_keeps_up_with_a_room_that_its_window_can_carry` |
|  | With a `receive_limit` and a slow receive rate, a … | **None.** A simulated run showed it with a limit of 128 KiB, 1,000 bytes a second, and five streams of 20,000-byte messages. |
| known-28 | Behind a balancer that rewrites addresses, a phone that … | `two_gateways_with_one_number_do_not_reset_each_others_phones`. None for the balancer. |

## Deploys and restarts

| ID | Issue | Shown by |
|---|---|---|
| known-7 | After all gateways have stopped, as in a power … | `two_of_three_come_back_from_a_power_cut_that_the_third_does_not_survive`, `nor_do_they_if_the_others_restart_at_once_and_come_back` |
|  | In a cluster that runs itself, a machine that … | `testbed/resume/faults.py`'s `power-cut`, which CI does not play. It [follows](limits-of-control.md) from never replacing a log that may be alive. |
|  | In a cluster that runs itself, a gateway that … | **None** is expected to fail. `a_restart_beside_a_dead_gateway_resets_once_that_is_restarted_or_removed` shows the wait, which is [a limit of moves that two gateways commit alone](limits-of-control.md). |
|  | A successor without `Rooms` closes a connection that has … | **None.** [Why it closes](rooms-layer.md#a-stream-with-no-first-byte-in-a-roll-back). |
|  | In a lone gateway's take-over every session joins its … | **None.** [The runs](rooms-layer.md). |
| seeds-18 | Reloads that remove most judges after they have stopped … | `reloads_that_remove_a_dead_majority_one_by_one_bring_the_rest_back`, `removing_one_of_four_dead_judges_brings_the_rest_back`, `replacing_one_of_two_dead_judges_at_another_address_brings_the_rest_back`, `any_number_of_stopped_gateways_can_be_removed_at_once_under_faults` |
|  | A split during a change of the list can … | `lists_that_are_one_judge_apart_leave_one_side_in_if_a_split_parts_them` |
| ops-3 | A deploy of a cluster of two loses rooms … | `a_deploy_of_two_ends_no_term_and_loses_no_member` |
| quorums-5 | Three gateways cannot lose one for 1.3 s after … | `three_can_lose_one_as_soon_as_a_restarted_judge_is_in` |
| stewards-1 | A gateway that has itself been out while a … | `nor_is_it_by_a_gateway_that_was_out_while_the_keepers_died` |
| sextons-3 | A gateway that has been out waits at its … | `a_gateway_that_was_out_while_another_was_stopped_does_not_wait_for_it` |
| sextons-1 | If a whole cluster is stopped while phones talk … | **None.** |
| known-56 | A take-over is refused in a cluster, so a … | `a_take_over_leaves_its_gateway_in_the_cluster` |
| known-26 | A cluster's first start that takes over 6 s … | `nor_does_one_that_takes_ten_seconds` |
| known-27 | In a take-over, work of over a second costs … | `a_peer_whose_request_takes_longer_than_the_take_over_waits_keeps_its_connection` |
| known-48 | At 50,000 phones, or short of CPU, a take-over … | `a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms`. Case `deploy`, `starved-deploy` |
| known-59 | Megabytes of parked state that change just before the … | `a_server_hands_over_if_its_host_steps_two_workers_on_one_thread_five_times_a_second`. None for parked state. |
| known-29 | A gateway that is killed on a frozen disk … | `nor_do_those_queues_keep_one_in_another_pid_namespace_from_starting` |

## Clients

| ID | Issue | Shown by |
|---|---|---|
| dials-2 | A phone that sleeps or is cut off for … | `so_is_one_after_a_longer_suspend_if_the_server_did_fail` |
| wakers-1 | A failover on TCP can skip a healthy first … | **None.** |
| specs-7 | If its IP version fails, a connection outside a … | `it_does_so_behind_many_living_servers_too` |
| specs-6 | On Windows a dial waits for an unanswered AAAA … | **None.** [Only Android can ask a given network](dialling-a-name.md). |
|  | A session in a slow room notices a dead … | **None.** [A cure to try](limits-of-peers-and-hosts.md#what-the-second-reader-refused). |
| known-60 | With 2% loss, some 3% of a dead gateway's … | Case `parted-matches` |
| checks-2 | If only a route's way up dies, a watched … | Case `checks-2` |
| known-62 | A client whose chain is over 8 KiB never … | `a_client_with_a_large_chain_resumes` |
|  | A client that is stepped once a frame gets … | `a_sender_with_frames_gets_nearly_all_that_its_buffer_lets_through` |
| known-30 | tokio prints one panic if you connect in a … | `nor_does_anything_panic_beside_a_runtime_that_has_one` |
| known-64 | To confirm no discarded byte, some ACKs wait past … | **None.** [Why](withheld-acks.md). |

## Expected failures with no row

`halves_of_different_connections_are_not_parked_together` and `a_member_is_not_parked_with_another_stream` test a documented panic. So do two tests of `moorline-patience`.

These show limits [of peers and hosts](limits-of-peers-and-hosts.md) or [of paths](limits-of-paths.md): `a_replaced_process_does_not_wait_for_ever_for_a_task_that_holds_a_stream`, `tasks_that_publish_through_the_group_keep_their_places_in_line`,
`a_secret_whose_grace_is_over_stays_forgotten_after_a_restart_without_hints` and `a_quiet_phone_without_keep_alives_gets_its_message_after_a_longer_outage`.

Silent phones that restart hints missed in [one run of the audit](words-and-hooks.md#the-audits-unjudged-rules) have no row, since the likely cause was reverted.
