# A second reading of the tests that the first cures changed

A model that wrote none of these changes read their differences from eb4eec6e, at 6ed2440c. It ran nothing. It did not read the tests of streams' endings, which it had changed itself,
the planted bugs, or the unit tests of beats and of the record.

## Looser

| Test | What is no longer demanded | Verdict |
|---|---|---|
| `a_phone_whose_connection_is_lost_in_a_move_is_reset_once_the_target_is_replaced` | A reset within 3 s if the target is killed and stays dead. With a late restart the limit is 6 s after that. | **A regression, with no test that is expected to fail.** Only the case of a pause had asserted a bug. Such a phone now waits for its idle timeout. |
| `the_source_is_offered_the_unread_bytes_of_a_move_that_has_no_answer`, two tests of `unread.rs`, and `paused_target.rs` | That the source gets confirmed bytes back by itself. The test now edits the list, or shuts the source down. | The cure's price: a give-back by time served a connection twice. The same assertions follow, but the wait has no bound without an operator. |
| `a_member_waits_for_a_home_whose_answer_is_on_its_way` | A greeting in 8 s. It is 16 s, at ten phases. | **A fault test's limit was doubled.** Its author measured 12 to 13 s in six phases before the change, so the old one passed by luck. Then the wait is an open bug, or 13 s is the limit. |
| `recorded_beats_keep_no_dead_gateway_in_…` | That two of three gateways come back from a restart at the same instant, with the third dead. They now restart 10 ms apart. | **The timing was changed so that it passes.** Its point about replayed beats stands. The lost case is real: after a power cut, one dead machine keeps the cluster out until its list is edited. |
| `a_first_start_waits_for_the_whole_list_…`, and `a_sibling_without_the_flag_…` | A first start with most of the list | The same price, paid against two clusters. What is awaited is now asserted exactly. |
| `up_to_half_of_the_judges_can_be_stopped_and_removed_…` | Removing more at once | A price. The refusal has its own test. |
| `three_of_eight_judges_…` | Recovery by taking one of four dead judges off the list. It takes all four. | A price, in the operator's procedure. |
| The cluster's seeds | Healing with no new list, after a hasty change | **Healing was given help because a seed failed** (801). The invariant is still judged at each event. |
| `a_new_list_revives_no_term_that_has_lapsed` | A new term in 1 s. It is 2 s, in a cluster of two. | Looser in time. Its point, that the term is new, stands. |
| `a_message_that_meets_a_hand_over_takes_six_hops` | Four hops | The price of the second copy. |
| `a_member_that_moves_to_a_newcomers_gateway_…` | Its scene with a slow *keeper* | As strict for the move. That a slow keeper now delays the whole room is a price. |
| `without_a_receive_limit_unread_streams_are_kept_…` | That the *client* is told INTERNAL_ERROR | Mended: it now demands that both ends are told, or neither. |
| `the_ferry_seed_whose_phone_had_moved_to_a_gateway_that_restarted_passes` | Its fault | **It may show nothing,** since each ferry seed now plays hardships first. `an_unsettled_phone_is_reset_once_the_gateway_that_adopted_it_is_replaced` scripts the case. |
| `a_server_that_comes_back_without_its_cluster_…` | An echo through the server that came back | It still demands no reset, and the rest has a test that is expected to fail. |

Scripted cuts block detours unless a test asks for them. That keeps the old tests' meaning, but they play a network that drops what a real cut between two machines would pass.

## As strict, or stricter

| Tests | Why |
|---|---|
| Rooms whose home is lost, in the simulator and in `cluster_groups.rs` | They asserted code 3, and now demand no loss, within the same times. The old assertions stay for the loss of both keepers, or of the cluster. |
| `a_gateway_outstays_its_deadline_…`, `a_drain_waits_for_a_targets_answer`, and the two drains on the handles | They demand that nothing is lost, where they had accepted an exit. |
| `no_move_to_a_paused_target_is_reset_…` | Both phones must survive. |
| `nothing_is_sent_to_a_target_that_has_just_paused`, `a_target_that_is_stopped_…`, and the refusing target of `moves_handles.rs` | Still exactly 64. A stopped target is sent nothing, and every move that is sent is refused. |
| Newcomers in `lists.rs` | One cluster is demanded where two were asserted, in more cases. |
| `lists_that_are_one_judge_apart_…` | It names the side that is in. At four against four nobody is, which costs availability and no safety. |
| The seeds of groups and moves, and the outside judge | They gain rules and faults, and the judge loses an excuse. |
| `no_post_passes_a_queued_call_…`, and `an_abandoned_take_over_refuses_no_call_…` | Each demands the promise where the bug was asserted. |
| The scripted take-over, and `try_deploy` | The first follows the library's 32 passes and its order. The second skips a window that the scripted one plays at every step. |
| Tests of version 2 | They play version 3, or went with the code that they tested. |
| `a_dial_does_not_inherit_the_tunnel_of_the_last_one` | It demands one live tunnel, and a new one. |
