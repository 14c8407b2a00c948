# A second reading of the checks

A model that had written none of them read each change to an existing test, rule or planted bug from 846982ac to 93d3168c, and [those known to be looser](checks-of-the-third-cures.md#tests-that-were-changed).
It also read what had changed since 0.2.0 in `.ci/run`, the load tests, and the simulator's checker and clusters. Its own changes have had no second reader.

It did **not** read the product behind most tests, the files that are new since 0.2.0 but for a few, the changes to `groups/record.rs`, or `testbed/`. It ran no planted bug, not even the one that it added.

| Test or rule | Verdict | Now |
|---|---|---|
| The late log's, the judges' and the pipes' tests, `narrow.rs`, `early_streams.rs`, the cluster and ferry seeds | Stricter: expected failures pass, and cases were added. | |
| `take_over/steps.rs`, `list-change-drops-leases` | As strict. They follow the product. | |
| Three planted bugs that moved to `unkept/` | **Looser.** One was made grosser, and [two are not caught](bugs/planted-bugs-of-hand-overs.md). | Open. |
| `P1 given up` after a close | The old rule was wrong about a FIN. The new one also excused bytes. | It excuses only the FIN. |
| `P5 waste` after a lost datagram | The old rule was wrong: `mtu.rs` suspects any large packet. The new one excuses only that. | |
| `P5 livelock` and keep-alives | Looser by 20 events for each that the settings force, rightly. Every wait has its own limit. | |
| `abandoned_handshakes_count_…` | Stricter on the heap. **Looser** in that nothing counts them once they are in. | Expected failure: `they_do_so_when_others_take_memory_after_them`. |
| `nor_does_its_own_lateness_…` | A lost member passed for its expected failure. | Not any more. |
| `connections_follow_their_packets_…` | Looser. The old form was luck: 1 seed of 24 fails it. | Three starts may leave two phones in all at 10 s. No move may be refused, and the mean may be 22 forwarded packets. |
| A dial's second handshake | Looser. | It needs a change of network, or the client's absence as its time ran out. 20,000 fresh seeds passed. The plant is `dial-begins-anew-unprovoked`. |
| `stopped_listener.rs` | Looser. | The server holds nothing before the stream is sent, and something before the stop. |
| `a_gateway_that_was_stopped_earlier_…` | Looser. | All is judged while the keepers are dead, but lost members' unheard messages. Expected failure: `a_message_that_is_accepted_after_a_members_greeting_…`. |
| `call order` for a message that waited | Looser, as asides-4 forces. | Unchanged. Its strict form was an expected failure already, and seeds with no fault use it. |
| `recorded_beats_…` | Looser: the restarts no longer coincide. | Expected failure: `nor_do_they_if_the_others_restart_at_once_and_come_back`. |
| `three_of_eight_…` | Looser, and the old form fails. | Unchanged: that form is `removing_one_of_four_dead_judges_…`. |
| A dead target in `moves.rs` | Looser: up to 7.5 s for 3, and no case of silence. | 3 s again, also after a removal. Expected failure: `so_it_is_once_a_target_that_stays_dead_…`. |
| `paused_target.rs` | As strict, but it needs a removal. | It also plays without one. |
| The wait of 89f1930a | Its demands are as strict, but it avoids a cluster's first moments. | A simulated test moves in those. A refusal was seen there. |
| `up_to_half_of_the_judges_…` | **Looser**, and unrecorded: it removes fewer. 4 of the old 20 seeds stay out, and none gives two clusters. | Expected failure: `any_number_of_stopped_gateways_…`. |
| `lists_that_are_one_judge_apart_…` | **Looser**, and unrecorded: one split leaves both sides out. | Expected failure: `…_leave_one_side_in_if_a_split_parts_them`. |
| A first start needs the whole list. A hand-over takes six hops, not four. A drain outlasts its deadline for an unanswered move. | Looser, as the price of cures. | Not restored. |
| Harsh seeds of moves, and cluster seeds | A lighter load where drawn limits refuse phones. Cluster seeds always have detours. | Not restored. |
| The rest of `.ci/run` and the load tests | Stricter, but for the mass move's recorded cap. CI draws no fresh seed of `--orphans` or `--unkept`. | |
| W33, `moorline demo` | **Looser still.** A phone whose packets went to a killed gateway is excused even if a living one had wedged it. In the simulator a target's answer never came without its first packet to the phone, so the guessed race is unconfirmed. | Open. The balancer cannot see an adoption, and the old rule failed 1 busy run in 40. |
