# What shows each open bug

One row for each of the [known issues](../README.md#known-issues), in their order. A test is expected to fail (`#[should_panic]`), so a fix
makes itself known. A case is one of [`testbed/known`](../testbed/known/README.md), on real processes. **None** means that nothing
in the repository is expected to fail for it, so nothing would notice a fix or a change for the worse. Where an ID's file in
[bugs/](bugs/README.md) tells of a fix, the row is what that left.

## Lost data

| ID | Issue | Shown by |
|---|---|---|
| known-3 | A killed gateway loses what it had acknowledged and … | `a_killed_gateway_loses_nothing_that_it_has_acknowledged`. Case `known-3` |
| known-1 | A fault that takes both of a room's keepers … | `a_partition_that_takes_both_keepers_loses_no_message` |
| known-2 | An acknowledged message goes unheard if all of its … | **None.** [The rest](both-keepers-away.md). |
| split-90019 | In 1 of 950 simulated faults of several gateways … | `heavy_loss_costs_no_phone_a_message` |
| known-4 | A replaced process loses what it still relays if … | Case `known-4` |
| known-6 | `delivered` is `Ok` for bytes that a browser discards … | Case `known-6`. None for Firefox. |
| web-12 | Nobody reads streams that came ahead of a session's … | `a_stream_that_is_confirmed_ahead_of_a_refused_request_is_read` |
| parked-1 | After a take-over, the successor's FIN or close can … | `a_successors_fin_follows_the_predecessors_earlier_post` |

## Wrong answers

| ID | Issue | Shown by |
|---|---|---|
| known-7 | A fresh start while gateways off its list run … | `a_fresh_start_that_unlisted_gateways_cannot_hear_founds_no_second_cluster`, `a_judge_that_is_replaced_while_it_is_only_cut_off_gives_no_second_cluster` |
| asides-4 | A message that has waited for both of its … | `a_message_that_has_waited_for_both_keepers_is_passed_by_no_later_one` |
| tallies-1 | If a gateway is cut off just after a … | `a_member_does_not_pass_a_neighbour_although_its_last_gateway_goes_out_just_after_the_move` |
| dials-6 | `Turn::post` passes what the same call has sent by … | `a_turns_post_follows_what_the_same_call_has_sent_by_the_streams_writer` |
| pages-4 | When a Firefox page is reloaded, a cut upload … | Case `pages-4` |
| known-8 | quinn can take an upload that the server stopped … | **None.** It is quinn's, and `quinn_forgets_a_stop_for_a_slow_task_whether_we_or_quinn_sent_it` shows that. |
| known-13 | A peer that loses a client's close, an abort … | `a_quiet_peer_that_loses_a_close_still_gets_its_code` |
| known-14 | A close says `delivered: false` with nothing lost, for … | **None.** `page_never_reads` in `testbed/browsers` plays it. |
| known-15 | A second drain shortens a phone's time with no … | `a_phone_that_does_not_ask_again_is_told_of_a_second_drains_time`, `a_notice_that_waited_through_an_idle_phones_pause_promises_no_more_than_the_server_did` |
| ops-15 | A gateway that comes back without its cluster resets … | `nor_does_one_that_has_lost_its_state_directory` |
| known-12 | Just after a gateway's pause or cut, a close … | **None.** [One run of 0.2.0](outside-check-of-0.2.0.md#the-last-two-runs), untraced. |

## One stranger harms others

| ID | Issue | Shown by |
|---|---|---|
| ledgers-3 | The first second of a flood of abandoned handshakes … | **None.** [The figures](handshakes-on-a-full-uplink.md). |
| known-31 | Peers that leave bytes unread, or reconnect quickly, can … | `small_half_messages_on_many_connections_cannot_keep_incoming_connections_out`, `a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out` |
| known-37 | No budget counts ordinary handshakes, links' buffers or a … | **None.** |
| guards-6 | A move's target does not run a client verifier … | **None.** |
| guards-4 | With `from_rustls`, a stranger on the ferry's port can … | `so_is_it_with_a_rustls_configuration` |
| known-34 | A start with an empty state directory holds a … | `a_secret_whose_grace_is_over_stays_forgotten_after_a_restart_without_hints` |
| guards-5 | The reliable bytes of streams that are reset ahead … | `the_reliable_bytes_of_a_stream_that_was_reset_ahead_of_the_request_keep_to_the_rate` |

## Overload

| ID | Issue | Shown by |
|---|---|---|
| known-38 | With a quarter of the CPU that they need … | `streams_keep_moving_under_that_quota_on_a_worker_that_has_nearly_all_its_places_taken`. Case `quota`. None for [the surge](places-for-a-round.md). |
| known-66 | Past seven eighths of the memory budget, a room … | **None.** |
| known-44 | Once a surge or unread streams have filled the … | `senders_wait_before_any_unread_byte_goes_for_memory`, `a_surge_that_fills_the_budget_stops_no_stream_and_is_all_answered`. [A cure failed](waiting-for-memory.md). |
| budgets-2 | After an outage in a rush that leaves over … | `an_outage_in_a_rush_has_nobody_refused` |
| known-41 | If `connections_per_worker_max` is raised, and 125,000 phones of one … | **None.** Case `all-move` now has most of its phones refused. |
| known-42 | On an overloaded worker, members of loud, large rooms … | Case `halls` |
| known-19 | After dozens of faults at once among 400 gateways … | **None.** [0.2.0's runs](replacements-traced.md#400-gateways-again). |
| known-39 | From 80% load, a slow moment can delay messages … | **None.** [The trace](short-backlogs.md), and [the runs](replacements-traced.md#at-80-load). |
| known-45 | From twice its capacity a worker delivers up to … | Case `bystanders`, for the requests |
| known-47 | Beside a surge, a few quiet phones wait 1 … | Case `bystanders` |
| known-58 | At its peak the process passes its memory budget … | Case `memory` |

## Stalls and lost connections

| ID | Issue | Shown by |
|---|---|---|
| pages-2 | A Firefox page that cancels 25 MB of downloads … | Case `pages-2` |
|  | A gateway that loses half of its packets stalls … | `a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere` |
| known-18 | Networks that keep going just as they answer, in … | `networks_that_go_just_as_they_answer_do_not_use_up_the_clients_ids` |
| dials-11 | After an outage or new addresses, a phone can … | Case `frames-3`. Case `dials-11`, with `MOORLINE` set to 0.2.0's program |
| known-43 | Behind a port that changes every round trip or … | `ticks_keep_their_bound_on_a_port_that_lasts_one_and_a_half_round_trips` |
| known-55 | If a quiet phone's port changes just before an … | `a_quiet_phone_without_keep_alives_gets_its_message_after_a_longer_outage` |
| dials-10 | If its ferry runs on Linux before 6.15, or … | Case `dials-10`, on such a system |
| known-54 | After an outage, a quinn phone with a full … | Case `first-data-cut`, `heavy-loss`, `held-finished` |
| rooms-8 | A long message holds up the other rooms on … | `another_room_on_its_link_goes_on` |
|  | On a link between gateways with a round trip … | `a_member_behind_a_slow_link_is_greeted_within_two_and_a_half_round_trips` |
| known-20 | A target that dies in a move ends up … | `a_phone_is_reset_although_the_target_that_died_with_its_move_stays_dead` |
| tallies-5 | A member whose move has no answer gets code … | **None.** |
| known-22 | Chromium ends a session after 6 s without an … | **None.** [The outside check](outside-check-of-0.2.0.md#the-first-run) showed it. |
| known-23 | Chromium 156 can crash a page whose dozens of … | **None.** 2 of 4 runs of `testbed/cluster/faults.py all_leave --handles` showed it in 0.2.0. |
| known-24 | Dropping a reader stops another stack at once, so … | `the_acks_that_waited_behind_such_a_fin_keep_the_spacing_of_their_packets`, for the rate |
| known-25 | A member that reads promptly is reset as too … | **None.** |
| known-28 | Behind a balancer that rewrites addresses, a phone that … | `two_gateways_with_one_number_do_not_reset_each_others_phones`. None for the balancer. |

## Deploys and restarts

| ID | Issue | Shown by |
|---|---|---|
| known-7 | After all gateways have stopped, as in a power … | `two_of_three_come_back_from_a_power_cut_that_the_third_does_not_survive` |
| seeds-18 | Reloads that remove most judges after they have stopped … | `reloads_that_remove_a_dead_majority_one_by_one_bring_the_rest_back`, `removing_one_of_four_dead_judges_brings_the_rest_back` |
| ops-3 | A deploy of a cluster of two loses rooms … | `a_deploy_of_two_ends_no_term_and_loses_no_member` |
| pairs-2 | An evacuation drains some phones if the target's `client_verifier` … | `a_verifier_has_its_second_although_it_waits_for_a_thread` |
| known-56 | A take-over is refused in a cluster, so a … | `a_take_over_leaves_its_gateway_in_the_cluster` |
| known-26 | A cluster's first start that takes over 6 s … | `nor_does_one_that_takes_ten_seconds` |
| known-27 | A process that is replaced or drained waits while … | **None.** |
| known-48 | At 50,000 phones, or short of CPU, a take-over … | `a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms`. Case `deploy`, `starved-deploy` |
| known-59 | Megabytes of parked state that change just before the … | **None.** |
| known-63 | Tasks that publish through a full `Group` lose their … | `tasks_that_publish_through_the_group_keep_their_places_in_line` |
| known-29 | A gateway that is killed on a frozen disk … | `nor_do_those_queues_keep_one_in_another_pid_namespace_from_starting` |

## Clients

| ID | Issue | Shown by |
|---|---|---|
| engine-3 | A dial without a failover fails if it is … | `a_plain_dial_outlives_a_suspend_that_is_longer_than_its_timeout` |
| dials-7 | With frames of over 250 ms, a failover spends … | Case `dials-7` |
| dials-2 | A phone that sleeps for about its idle timeout … | **None.** [Why](bugs/frames-1-late-radio-leaves-a-healthy-server.md). |
| specs-7 | If its IP version fails, a connection outside a … | `it_does_so_behind_many_living_servers_too` |
| specs-6 | On Windows a dial waits for an unanswered AAAA … | **None.** [Only Android can ask a given network](dialling-a-name.md). |
| known-60 | With 2% loss, some 3% of a dead gateway's … | Case `parted-matches` |
| checks-2 | If only a route's way up dies, a watched … | Case `checks-2` |
| known-62 | A client whose chain is over 8 KiB never … | `a_client_with_a_large_chain_resumes` |
|  | A client that is stepped once a frame gets … | `a_sender_with_frames_gets_nearly_all_that_its_buffer_lets_through` |
| known-30 | tokio prints one panic if you connect in a … | `nor_does_anything_panic_beside_a_runtime_that_has_one` |
| known-64 | To confirm no discarded byte, some ACKs wait past … | **None.** [Why](withheld-acks.md). |

## Expected failures with no row

`halves_of_different_connections_are_not_parked_together` and `a_member_is_not_parked_with_another_stream` test a documented panic. So do two tests of `moorline-patience`.

Silent phones that restart hints missed in [one run of the audit](words-and-hooks.md#the-audits-unjudged-rules) have no row, since the likely cause was reverted.
