# Retiring the cluster with a list

Before the judges, homes and keepers were deleted, their tests were sorted into promises, which must pass on control and shards, and mechanisms,
which go with their code. The last commit that has the old layer is the parent of "Delete the cluster with a list".

## The sorting, and its check

The first sorting was by those who wrote the new layer. It called all of `room_logs.rs`, and every test that named a home, a mechanism, and said that
their promises were restated. A second reading disagreed. Most of those tests state a promise and only *stage* it with a home, and a leader does as well.
So about 70 more were ported, with the same limits, to `tests/shards/{leaders,slow_links,starts,stops,unread}.rs` and `tests/cluster/{members,strangers}.rs`.
On their first run 22 failed. Most needed other staging, but these were real:

| find | cause | fate |
|---|---|---|
| A phone timed out in an evacuation on slow links | Its record waited behind the barrier for three round trips, which can be longer than the idle timeout | The wait ends at a quarter of that timeout |
| With all links 2 s behind, rooms never caught up, and members got code 3 | [Benches](#benches-that-fed-themselves) | Fixed |
| Three copies that were stopped behind a cut lost 356 accepted messages | They left at their deadline | Fixed |
| A flood took a gateway to 11.4 MB of a 4 MiB budget | Only each room's own bound slowed it | See `a_flood_beside_a_gateway_that_takes_nothing_stays_within_the_others_budgets` |

Two failures were the simulated control's. It lacked two rules of the real one: a gateway that hears no voter counts as silent, and a silent voter is replaced after 5 s.

**Two promises are weaker than before.**

- The judges bore three deaths among seven gateways, 2 s apart. Three of five voters within 5 s are a lost majority, so that test now waits 6 s between them.
- The old layer moved a talking phone on links that were over half its idle timeout behind, since its unconfirmed messages went with it. Now they must be confirmed first, which takes four hops,
  and the phone is not served meanwhile. It stays where it is, and an evacuation drains it. `and_its_connection_moves_all_the_same` is expected to fail.

**What went without a successor:** lists, judges and vouching; terms; the lanes of beats; two links for a pair; logs with one copy, and every test with 0.2.0;
and the seeds that had once failed in the cluster's modes, since those numbers now play other runs.

These expected failures of the old layer pass on the new: a first start that takes 10 s (known-26), a deploy of two (ops-3), exits beside a gateway that was stopped or died
unseen (sextons-3, stewards-1), a greeting behind a slow link, and a slow gateway's dials (59 seeds, where one in ten failed).
sextons-1 and reckoners-1 had no test. Each now has one, which passes.

## Benches that fed themselves

A bench moves a gateway's copies, which begins a new epoch for each of its shards. Queues are then sent again, and snapshots begin again. Twice that work was the cause of the next bench.

**All links slow.** The planner believes no gateway that finds most others late. But only links in use were pinged. A gateway whose phones are in one room uses one link, found one peer late, and was believed.
With four gateways and 2 s each way, the plan changed 48 times in two minutes, and one gateway had nothing confirmed for 70 s. The first guess was that the 3 s after which a link counts as dead were too few.
That would only have moved the cliff. Now a node that finds a peer late pings three more, and so on while those are late too. The plan then does not change at all, at 2 s or at 6 s.
Waits in the log's own simulation are the same: in 400 seeds of overload the median was 2,424 ms before and 2,458 after, and two seeds broke the bound each time.

**Thin links.** Four gateways on links of 8 Mbit/s, with loud rooms that used about half of one, were restarted in turn. A room's snapshot filled its link for seconds, so leader and recruit called each other late.
Nearly all leads changed gateway every 5 to 10 s. A stop took its whole deadline, and 56 and 21 members got code 3 in two runs.

| option | why not |
|---|---|
| Pace snapshots by the answers to pings | It needs a window that adapts, and one that shrinks with delay starves a snapshot on links that are slow for another reason |
| Ignore lateness between any leader and its recruit | In a repair that is every pair, so a second fault would go unnoticed |
| **Ignore it while the recruit says that a long snapshot is still coming** | Chosen. A dead link brings no snapshot, and a short one excuses nothing |

The same two runs then had seven stops of 2 to 9 s, no code 3, and all copies back within the recorder's 20 s. The machine was busier, so the phones said about a fifth less.
A link that is shared by all of a gateway's peers is not covered: they would all find it late.

## The groups' known issues, on the shards

This is as the first sorting found them. The limits have [proofs](limits-of-raw-groups.md), and vigils-2 was fixed later.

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

## What was cut

| lines, without test files | before | after |
|---|---|---|
| The core's `cluster/` | 12,901 | 3,548 |
| The core's `shards/`, `moorline-log` and `moorline-control` | 11,688 | 11,707 |
| The whole core | 74,259 | 64,793 |

The aim was 8,000 lines for the whole cluster. It has 15,255, where the old one had 12,000 and neither Raft nor rooms that resume.

A process now has one identity, so terms and `Peer` went, with the events for entering and leaving, and the view's expiry. Moves lost the places that a home kept for a member on its way,
and the searches that a 0.2.0 sibling could not answer. The simulator's checker lost its excuses for both: the order of a gateway's calls is now judged strictly in every mode.

Not done: `endpoint/` still names `cluster/` in its setup, its mail and five calls. A trait beside `Spanning` would end that.

## After the deletion

Fresh seeds from 7,310,000,000, on a busy machine. All passed, but they are far fewer than the 10,000 of each mode that were wanted.

| mode | seeds |
|---|---|
| `--cluster` | 200 |
| `--moves` | 100 |
| `--resume --cluster`, `--ferry` | 60 each |
| `--groups` | 40 |
| `--groups` with each of its six kinds of faults | 20 each |

The planted bugs that are new or were rewritten were put in one build, each behind a switch, and not through `run.sh`. The others were only checked to apply.

| planted bug | first seed that caught it | rule |
|---|---|---|
| `groups/close-passes-fin` | 0 | group FIN |
| `groups/no-replay` | 0 | group order |
| `groups/new-member-moves` | 0 | group stall |
| `groups/publisher-not-woken` | 9 | group stall |
| `groups/lost-message-confirmed` | 14 | confirmed lost |
| `groups/gap-unnoticed` | 123 | group order |
| `cluster/two-links` | 0 | one link |
| `moves/inquiry-ignores-plans` | 0 | P2 hang |
| `moves/second-move-drops-names` | 2 | needless end |
| `moves/inquiry-skips-the-silent` | 3 | P2 reset |

The old layer's bugs of repeats, resending and a single copy have their counterparts in `moorline-log/planted/`.
