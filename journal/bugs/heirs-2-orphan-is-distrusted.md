# heirs-2: the surviving keeper's copy is not believed (open)

**Found by** a model that tested the rooms' fixes, on real processes.

**How it shows.** Of five gateways, one keeper of a room is killed and restarted, and the other is away for 4 s. No third gateway fails. An acknowledged message is still lost if:

1. its phone is on the keeper that survives, or
2. its phone has moved, and that keeper goes out a second time.

**Cause.** The survivor's copy is an [orphan](known-1-one-keeper-dies.md). The asker believes it only if its own `Departures` rule out that the dead keeper went on with a third (`Replica::may_have_gone_on`).

1. The asker has itself been out, and its `Departures` begin anew with each term.
2. A seat that has moved has no `served_at`, so only the rule that [was undone](partings-7-mover-and-an-orphan.md) could serve. That needs the term in which the copy was kept, and `gone_at` has only a gateway's last departure.

**Why it is open.** An orphan that is believed wrongly has a message heard twice, and both cures widen that belief. Neither was tried.

**Proposed cure.**

1. The survivor cannot know what happened while it was out. Let gateways that stayed in say, in their `Unknown`, whether only the dead keeper has followed it out, and believe the orphan on that word.
2. Keep a few departures for each gateway, by term. Look the orphan's term up there, and pass over its own gateway's later departures.

Either needs fresh seeds of `--groups --split`, and a scene like `a_keeper_that_was_struck_off_has_no_message_given_twice` for its own case.

**Tests.** Both are expected to fail.

1. `a_keeper_that_was_cut_off_when_the_other_died_loses_no_message_of_its_own_phone` loses 25 messages. It passes with the phone on a third gateway.
2. `a_member_that_has_moved_loses_no_message_if_one_keeper_dies_and_the_other_is_paused_twice` loses 6. It passes with one pause.
