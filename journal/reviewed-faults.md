# The release's faults, and the tests that hold them

A review of c359ef6 found 43 faults: stalls and needless ends (A), secrets and trust (B), and operators' input (C). Each was
mended with a test. But a test that was written beside its fix may pass without it, so each was run again with the fault put back.

Most tests do not compile against c359ef6. So the fault was put back in one of three ways, one fault at a time, at `07165aa`: by its
[planted bug](simulator.md#planted-bugs), by an edit of a line or two, or by running the released program or the core from before
the fix. Where a fault had several parts, one part was put back.

| | Fault | Test | Run against | Which gives |
|---|---|---|---|---|
| A1 | A token of zeros locks others out | `a_reset_token_of_zeros_does_not_swallow_initials_padded_with_zeros` | Plant `token-swallows-initials` | No handshake |
| A2 | A lost ServerHello hangs | `a_server_hello_is_repeated_though_unreadable_handshake_packets_fill_the_window` | Plant `lost-server-hello-waits` | Three losses hang it |
| A3 | Sends pass the credit after posts | `a_writer_keeps_to_the_credit_that_other_callers_posts_have_left` | Plant `post-not-counted-by-writer` | 819,200 bytes accepted |
| A4 | A pause is taken for a round trip | `streams_move_soon_after_a_pause_in_which_the_peers_socket_overflowed` | The core before `1dfda3b` | The estimate is the pause |
| A5 | Small holders are closed for memory | `a_connection_that_holds_little_is_never_reset_for_memory` | Plant `small-holders-evicted` | It is closed |
| A6 | Slow readers are reset | `readers_on_slow_links_with_deep_queues_are_slowed_and_never_reset` | The core before `9af9813` | Reset at 307,936 of 800,000 bytes |
| A7 | Late changes of network strand a phone | `a_client_comes_back_however_often_it_changes_network_late_in_an_outage` | Plant `last-ids-spent-blindly` | It never comes back |
| A8 | A drain cuts requests | `a_request_that_was_read_is_answered_before_the_close` | Plant `drain-cuts-requests` | Closed before the answer |
| A9 | No probes without keep-alives | `data_that_is_owed_is_probed_for_without_keep_alives` | Plant `probes-back-off-without-end` | Nothing arrives |
| A10 | A dead sibling stalls phones | `a_sibling_whose_envelopes_fill_a_socket_holds_up_no_phone` | Plant `dead-sibling-blocks-socket` | It hangs |
| A11 | Queued posts are unbounded | `posts_to_a_stalled_worker_are_counted_and_keep_within_the_budget` | Plant `queued-posts-not-counted` | 17.6 MB held, 0 counted |
| A12 | Retiring a secret closes phones | `retiring_a_secret_closes_no_connection_that_follows_its_new_ids` | Plant `retirement-without-reissue` | Some are closed |
| A13 | A small window starves a download | `a_download_advances_beside_ticks_under_any_connection_window` | Plant `small-window-all-kept-back` | It does not advance |
| A14 | New data after its own close | `a_closing_application_is_given_nothing_new_and_none_of_it_is_acknowledged` | Plant `data-after-own-close` | It is acknowledged |
| A15 | An unsendable dial times out | `dials_that_cannot_be_sent_fail_with_the_cause_and_move_no_other_connection` | Plant `unsendable-dial-times-out` | A timeout with no cause |
| A16 | A large post resets its stream | `one_message_larger_than_the_backlog_reaches_an_eager_reader_among_small_ones` | Plant `large-post-resets-stream` | Reset with code 1 |
| A17 | Unfinished messages cost others theirs | `phones_that_leave_long_messages_unfinished_lose_them_and_nobody_else_does` | The program of c359ef6 | A send is stopped with code 1 |
| A18 | A tap's panic leaks a slot | `a_panic_in_a_tap_factory_ends_that_connection_and_frees_its_slot` | Plant `tap-opened-unguarded` | The panic escapes |
| A19 | A close confirms discarded data | `a_close_confirms_nothing_after_a_backlog_has_overflowed` | Plant `close-confirms-discarded` | `delivered: true` |
| A20 | A resume inside a read is lost | `every_message_of_a_packet_is_offered_once` | Plant `resume-lost-inside-read` | A message is never offered |
| A21 | Sending before reading collapses | `a_backlog_in_the_socket_is_read_before_anything_is_sent` | Plant `sends-before-it-has-read` | 576 unread at the first send |
| A22 | A slow hook completes nothing | `an_overloaded_hook_completes_what_it_can_and_the_rest_are_refused` | Plant `tls-queue-unbounded` | 54 a second of a possible 64 |
| A23 | Read bytes stay in the budget | `bytes_that_were_read_leave_the_memory_budget` | An empty inbox keeps its debt | They never leave |
| A24 | A poller has no priority | `a_game_loop_that_polls_at_high_priority_has_its_frames_accepted` | Plant `poller-has-no-priority` | 0 of 180 accepted |
| A25 | Datagrams vanish | `a_burst_passes_on_a_long_path_even_if_the_close_follows` | Plant `datagrams-vanish` | 62 arrive |
| A26 | `block_on` spins under tokio | `another_executor_can_block_on_the_handles_inside_a_tokio_task` | Reads spend tokio's budget | It hangs |
| A27 | An early abort's code is lost | `a_client_that_aborts_as_it_is_established_is_heard_with_its_code` | A close waits for no Finished | A failed handshake |
| A28 | A frozen disk keeps a gateway down | The fleet lab's `frozen_disk` | c359ef6, in [an earlier run](disks.md) | Its address is never freed |
| B1 | A retired secret keeps its power | `a_secret_has_no_power_after_its_grace_even_if_the_keyring_still_lists_it` | It is not forgotten | It still works |
| B2 | A ticket passes another verifier | `a_resumed_client_must_still_pass_this_servers_verifier` | No second verification | The client is let in |
| B3 | Skips can be predicted | `a_skip_that_a_peer_has_seen_buys_it_no_more_than_a_few_windows_of_cheating` | No skip before twice the last | 1,400 packets of cheating |
| B4 | Labels are found by position | `the_key_schedule_derives_every_label_as_rustlss_does` | c359ef6's short cut | Keys of zeros |
| B5 | A preferred address leads to loopback | `a_client_tries_no_preferred_address_that_is_nearer_to_it_than_its_server` | Any scope is followed | It sends there |
| B6 | Any user can take the lock | `a_name_that_any_user_can_take_does_not_keep_a_server_from_starting` | The abstract name is bound | No start |
| B7 | qlog files are public | `a_trace_accounts_for_every_stream_byte_and_keeps_a_peers_text_escaped` | Mode 0644 | The mode differs |
| B8 | rustls's implicit provider panics | `the_library_turns_on_neither_of_rustlss_providers` | `aws_lc_rs` is turned on | The feature is seen |
| C1 | A bad chain is loaded | `a_damaged_intermediate_is_refused` | The chain is not checked | It is accepted, as is an expired one |
| C2 | Bad flags pass in silence | `a_misspelt_level_or_a_size_without_its_unit_is_refused` | The program of c359ef6 | `--log warning` is accepted |
| C3 | Hints keep a gateway down | `a_state_directory_that_cannot_be_used_is_counted_and_keeps_no_gateway_down` | The program of c359ef6 | No start |
| C3 | Capped buffers draw no line | `socket_buffers_that_the_system_caps_draw_a_warning` | No warning | None is logged |
| C4 | No start without BPF | `where_the_kernel_refuses_to_steer_everything_arrives_on_the_established_socket` | The refusal is an error | `PermissionDenied` |
| C5 | Pinning to shared CPUs | `a_worker_is_not_pinned_by_default_to_one_of_several_cpus_that_it_shares` | It always pins | Pinned to CPU 0 |
| C6 | A roll loses group and mode | `a_roll_keeps_the_keyrings_group_and_its_permission` | The program of c359ef6 | `root:root 0600` |
| C6 | A mapped address times out | `a_mapped_or_wildcard_address_can_be_dialled` | It is dialled as given | A timeout |
| C7 | An old keyring is not named | `packets_under_a_secret_that_the_keyring_lacks_are_counted_apart` | No counter of its own | Counted as unroutable |

- **The plants for A4 and A6 do not fail those tests.** Each fix has several parts, and the plants take out only some. Seeds and crowds catch them.
- **A21's scripted crowd of 500 phones passes with its plant.** Only the test above and the seeded crowds see that fault.
- All three [fail with their plants now](bugs/K102-checks-that-missed-their-faults.md).

## What is not cured

**A4 with quinn's phones.** After a pause of 8 s at 15,000 phones no stream stalled, but the last late message came 6 s after the gateway resumed, and
most within 4 s. Such a phone [sends nothing while its window is full](progress.md#quinns-phones). Only an ACK of a packet that never
arrived could open it sooner, which RFC 9000 13.1 forbids. The promise now names this exception.

## C7's warning was not always true

It asked whether the keyring was out of date at the first packet whose ID had our form and an unknown config ID. That is about one
random packet in 40. Such an ID cannot be authenticated, so only numbers can tell.

| Option | |
|---|---|
| Warn when one ID comes twice | It needs a table, since hundreds of phones take turns. A scanner repeats its bytes too. |
| Warn above a rate | A flood of junk passes any rate. |
| **Warn when such IDs lead all other unreadable ones by 8** | Kept. It takes one byte, and 100,000 random packets drew no warning. A larger flood of junk can hide it, but not the counter. |

The first option [has since replaced it](bugs/K14-wrong-reports.md).

## Two suspicions

**570 FINs still owed** at the end of [one run](our-own-time.md#where-the-6-went) did not come back. In nine runs with the referee starved
of CPU, six of them with its wait cut to 2 s, no FIN was owed. Other streams were, in three of those six and on c359ef6 in two of three. Each of
those runs had lost over 10,000 packets in the referee's own sockets, and its manual allows 35 s for that. One run with the full wait had two ticks over 10 s late, and two of c359ef6 had six and seven. So the short wait is the likely cause, which is not proven.

**`restart.toml` looked slower than on c359ef6.** Seconds until 99% of the phones were back, in alternating runs on a busy host. The referee
found all but one invalid, for its own lag.

| | c359ef6 | since |
|---|---|---|
| 20,000 phones on 2 workers, `quick` profile | 4.0 | 3.0 |
| 50,000 on 4, `quick` profile | 4.4, 4.9 | 5.8, 5.7 |
| 50,000 on 4, release | 4.5, 5.7 | 5.5, 4.9 |

Like builds differ by less than one build's runs. The pace of the resets is the same. At 50,000 all four cores are full, and a message cost 9% more CPU
in those release runs, so a few tenths of a second are to be expected. They go with [that cost](our-own-time.md).

## Under the referee

One run each at `10bd5f5`, `quick` profile, 50,000 phones on 4 workers, with `--rotate-reset-key-every 5s --update-keys-every-packets 200 --shuffle-per-s 1000`.
Every promise was kept, and no repair or panic had been counted some seconds before the end. The host was loaded: the referee found both runs invalid for its own lag, and neither met the delay budget.

| | key updates and moves by then | p99 | refused | |
|---|---|---|---|---|
| `harbor.toml` | 54,558 and 78,940 | 199 ms | 189 | The referee's own sockets lost 14,739 packets. |
| `restart.toml` | 15,934 and 23,917 | 13 ms | 2,031 | 99% were back in 7.0 s. |

A second pair at `b6f3bfe` also kept every promise, and was also invalid. Its p99 was 27 and 73 ms, and 99% were back in 7.2 s.

After the last change to the transport, with the same flags, `harbor.toml` for 45 s was valid, within budget (p99 2.1 ms) and kept every promise.
`restart.toml` was invalid twice, for the referee's own reading. With 8 threads and compilers beside it, that lagged by up to 810 ms, and **65
messages came over 1 s late**, 64 of them after a move, which the referee calls `wedged`. With 10 threads on a calmer host it lagged by 424 ms, every promise was kept,
and 99% were back in 4.8 s. No run of it has been valid.
