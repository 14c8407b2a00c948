# What shows each open bug

One row for each of the [known issues](../docs/known-issues.md), in their order. A test is expected to fail (`#[should_panic]`), so a fix
makes itself known. A case is one of [`testbed/known/run`](../testbed/known/README.md), on real processes. **None** means that nothing
in the repository shows the bug, so nothing would notice a fix or a change for the worse.

## Overload

| Issue | Tests | Cases |
|---|---|---|
| [Streams wait under a quota](cost-of-being-behind.md) | Its scripted scene passes, but fails in 3 of 8 shifted starts | `quota` |
| A slow moment near full load | **None.** [The trace](short-backlogs.md). | |
| 125,000 phones change network | | `all-move` |
| Loud halls, and a port that changes every second, on an overloaded worker | | `halls`, `hopping` |
| Quiet phones beside a surge or loud rooms | | `bystanders` |
| [A deep overload delivers less than 0.1.0](skimming.md#real-sockets) | | |
| A surge on a small budget | **None.** [The figures](skimming.md). | |
| The process passes its budget at its peak | | `memory` |
| More stops than a packet holds | `accepted_bytes_leave_in_time_beside_more_finished_streams_than_one_packet_can_stop` | |

## Streams and paths

| Issue | Tests | Cases |
|---|---|---|
| Many changes in one outage | **None.** [7 of 6,000 random runs](bugs/routes-that-stick.md) showed it. | |
| A port that changes every round trip or two | `ticks_keep_their_bound_on_a_port_that_lasts_one_and_a_half_round_trips` | |
| [Five untraced seeds](old-bugs-at-0.2.0.md#the-last-sweep): two hangs, a pause taken for a round trip, and a missed turn | `the_seeds_that_failed_in_a_large_sweep_pass` | |
| Stopped requests slow a quinn phone's upload | `the_acks_that_waited_behind_such_a_fin_keep_the_spacing_of_their_packets` | |
| A late flight is repeated | `a_probe_does_not_have_a_quarter_of_a_late_flight_sent_again` | |
| A phone takes more memory than with 0.1.0 | **None.** [The figures](speed-of-0.2.0.md#measured-again-with-the-flat-record). | |

## Clients

| Issue | Tests | Cases |
|---|---|---|
| A stepped client on a lossy path with a short buffer | **None.** [The figures](senders-with-frames.md). | |
| Matches take over 3 s to meet again | | `parted-matches` |
| A first look-up on a dead default network | **None.** [Only Android can ask a given network](dialling-a-name.md). | |
| A large client chain | `a_client_with_a_large_chain_resumes` | |
| tokio prints a panic | `nor_does_anything_panic_beside_a_runtime_that_has_one` | |

## Browsers and the cluster

| Issue | Tests | Cases |
|---|---|---|
| Safari, and the later drafts' real clients | **None.** [We have neither](reliable-reset.md#the-settings). | |
| Chromium gives up sooner | **None.** [The outside check](outside-check-of-0.2.0.md#the-first-run) showed it. | |
| Chromium crashes at a drain's deadline | **None.** 2 of 4 runs of `testbed/cluster/faults.py all_leave --handles` showed it. | |
| What was sent to a home that is lost | It follows from [one copy of each log](a-lost-homes-messages.md#what-cannot-be-saved). `a_game_server_is_told_once_that_its_messages_were_lost_with_their_log` passes, and pins it | |
| Dozens of faults among 400 gateways on one machine | **None.** [The runs](replacements-traced.md#400-gateways-again). | |
| A replacement at 80% load | **None.** [The runs](replacements-traced.md#at-80-load). | |
| A move over a link that is an idle timeout behind | **None.** [The cause](bugs/record-waits-for-the-window.md). | |
| An early code 1, and an undelivered close over TCP | **None.** [One run of each](outside-check-of-0.2.0.md#the-last-two-runs), untraced. | |
| Newcomers with low numbers that are most of the list | `newcomers_that_displace_the_judges_leave_no_two_majorities_in_a_split_up_to_half_of_the_list` passes, and pins both sides of the bound | |
| A take-over is refused in a cluster | `a_take_over_leaves_its_gateway_in_the_cluster` | |

## Deploys and restarts

| Issue | Tests | Cases |
|---|---|---|
| A take-over delays messages | `a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms` | `deploy`, `starved-deploy` |
| Megabytes of parked state | **None** | |
| AF_XDP queues on a frozen disk | `nor_do_those_queues_keep_one_in_another_pid_namespace_from_starting` | |
| Silent phones that restart hints miss. It has no known issue, since its likely cause was reverted | None | [One run of the audit](words-and-hooks.md#the-audits-unjudged-rules) |

## Expected failures with no row

`halves_of_different_connections_are_not_parked_together` and `a_member_is_not_parked_with_another_stream` test a documented panic. So do two tests of `moorline-patience`.
