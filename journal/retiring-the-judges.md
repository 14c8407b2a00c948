# Retiring the cluster with a list

Before it is deleted, its tests are sorted into promises, which must pass on the new cluster, and mechanisms, which go with their code.
The sorting is by those who wrote the new layer, and nobody else has checked it yet.

## The groups' known issues, on the shards

The rows stay until the old layer goes.

| ID | on the shards | test |
|---|---|---|
| known-1, asides-4 | gone, also if all three copies are away | `a_partition_or_a_pause_that_takes_two_copies_or_all_three_loses_no_message_and_lets_none_pass`, `nothing_waits_for_two_copies_that_stay_dead_although_a_gateway_hears_of_it_late` |
| heirs-2 | gone | `a_copy_that_was_cut_off_when_another_died_loses_no_message_of_its_own_phone`, `a_member_that_moves_loses_nothing_if_one_copy_dies_and_another_is_paused_twice` |
| unkept-500124 | its mode (0.2.0's single copy) does not exist; the same seed passes | `a_fixed_set_of_seeds_of_each_mode_keeps_every_rule` |
| tallies-1 | gone | `a_member_that_moves_passes_no_backlog_of_its_gateway`, `nor_does_it_pass_a_message_in_a_group_that_it_has_not_joined` |
| diaries-2 | gone | `a_member_gets_nothing_that_another_gateway_had_confirmed_before_it_joined` |
| vigils-2 | narrowed: gone if the others are replaced in turn or in pairs, or if the cut heals before their deadline. It stays if all stop at once and the cut outlasts the deadline, since nobody can tell that gateway from a dead one | passing: `a_gateway_that_is_cut_off_loses_no_message_if_all_others_are_replaced_in_turn_or_in_pairs`, `if_all_others_stop_for_good_the_last_copies_wait_for_it_until_their_deadline`; expected to fail: `and_its_messages_outlast_that_deadline` |
| partings-3 | STAYS, a limit: a close must deliver what was confirmed elsewhere before it, and with a delayed link the closing gateway cannot tell that from what was published just after | expected to fail: `a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards` |
| half of packets lost | gone | `a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere` |
| long message holds its link | only its own shard now | `another_room_goes_on_beside_a_long_message` |
| loud room, move with no answer | gone up to 4 MiB of history | `a_member_whose_move_has_no_answer_keeps_its_place_in_a_loud_room` |

## The groups' tests

- **Promises, played on both layers:** all of `tests/members/` but `keepers.rs`, and the seeds of `--groups` in every mode but `--unkept`.
  Five of them asserted in passing that a move happens while its source is cut off. On the shards they assert that it waits (`Stage::check_move_behind_unconfirmed`); what is heard is checked alike.
  Three others differ by layer in their staging only: `confirm_without` waits 1 s for the cut copy to be dropped, `come_back_from_a_paused_target` ends adopted and not refused, and `its_home_counts_the_part_that_has_arrived` asks the shard's present leader.
- **Mechanisms, which go with the old code:** `tests/members/keepers.rs`; `room_logs.rs` and `room_logs/exits.rs` (keepers, heirs, judges, lists, 0.2.0; their promises are restated in `shards/faults.rs`); in `cluster/groups.rs` all that name a home, a hand-over, a replica or two links.
- **Promises not yet played on the shards** (they build their scenes on `View::home`): `cluster/unread.rs`, and in `cluster/groups.rs` the slow-link joins and `a_killed_gateway_publishes_nothing_that_was_unread`. Of `unread.rs` only the full member's unanswered move is restated. Game servers' `GroupLost`, the stop of a phone and one copy for a gateway are restated in `tests/shards/`.
- **Dropped by design:** `a_gateway_that_takes_nothing_slows_publishers_on_the_others_within_their_budgets`; a slow member's reset by comparison with members on other gateways.
- `and_keeps_all_of_its_members_whenever_that_begins` (a local group's known issue) is expected to fail only on the old layer. On the shards its 24 starts reset 2 members, and 0 since the planner benches less. The bug is in `group/slow_members.rs`, so it is probably still there.

## The tests of membership and moves

- **Promises, run on both layers** (`tests/cluster/control.rs` includes the files again): `moves`, `unanswered`, `evacuation`, `places`, `tries`, `verifiers`, `links`, `detours`.
  They differ by layer in five places, each marked with `Layer::Judges`: who holds a connection after its target's pause; shards' bytes in the budget; how many links a lost secret ends; a restart that cannot ask has a majority; which rare event the fixed seeds must reach.
- **Promises not yet on the control:** `paused_target`, `unread`, `ferry`, `size`, `starts` (its kill and its slow gateway), `judged::one_cut_link_costs_no_member…`, and in `strangers` the other keyring, the recorded dial and the retired secret. So too the library's `moves.rs` (one test is), `moves_handles.rs` and `links.rs`.
- **Mechanisms, which go:** `membership` (keep `forwards`), `membership/*`, `lists`, `look_alikes`, the rest of `judged`, `starts` and `strangers`; `src/cluster/lists.rs`; the list faults in `faults.rs`; the planted bugs in `planted/cluster/` that touch deleted files, and the one in `planted/moves/` about unsettled arrivals.

## What to cut

Delete `beat`, `bench`, `census`, `clerk`, `judge`, `sightings`, `standing`, `wait` and `groups/`. What then remains to cut (not tried):
- `mod.rs`: `LEASE`, `HOLD`, `vouched`, `vouch_for_list`, the view's expiry. `part.rs`: the clerk, the old desk, `JUDGED_ALPN`. `view.rs`: `sightings`, `home`. `Lease::ENDLESS`. `Lane::Long`.
- Every `has_plan` and `has_control` branch in `link.rs`, `link_handler.rs` and `Ledger::recall` (with `may_return`), and `are_judges_in_time`.
- A term's count is then always 0, so terms can go from passes, arrivals and departures.
