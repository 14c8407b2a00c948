# A phone whose spare IDs were lost was not followed (K41, K45)

**Found by** the model that wrote [the audit](../audit.md), once in 2,512 phones. 300 tries on real sockets had not repeated it. A scripted cut did at once, with our own client.

**How it showed.** The client's first 1-RTT packets were lost, it changed network, and its first flight from there was lost too. The server then heard it, and never answered.

**Cause.** The server had no unused ID for the new address (RFC 9000 9.5), and needed the client's NEW_CONNECTION_ID frames. A probe repeats the oldest packet in flight. After a
migration that is the challenge, which has nothing to repeat, so the IDs were never sent again.

**Fix.** A probe passes over challenges to the oldest packet that has frames to repeat.

**Rejected.** Putting the IDs into each repeated challenge: those end after 3 s. Answering under the old ID: RFC 9000 9.5 forbids it.

**Test.** `a_client_whose_spare_ids_were_lost_in_a_cut_is_followed_when_it_moves`, in `moorline-core/tests/conformance/scarce_ids.rs`. It failed before.

**Cost.** None that we know of. Not measured.

## K45: what the RFC leaves no way out of

Each ends with an error, and confirms nothing falsely.

| The old network goes | Why nothing may be sent from the new one | Shown by |
|---|---|---|
| After the server's first answer and before HANDSHAKE_DONE | RFC 9000 9 forbids migration until then. A new dial would be another connection, and the first may have delivered data. | `a_migration_waits_for_confirmation` |
| After `disable_active_migration` | RFC 9000 18.2 | `a_client_stays_with_its_worker_until_it_has_an_id_and_for_good_if_it_may_not_move` |
| With no unused ID | RFC 9000 9.5. IDs come only by a working path, so [any number runs out](../scarce-ids.md). | `a_client_with_no_unused_id_times_out_where_it_is`, `a_server_with_no_unused_id_never_follows_…` |

Challenges [no longer spend IDs](K37-challenges-spend-the-ids.md) that moves need. [A test](../limits-of-paths.md) asserts the limit.
