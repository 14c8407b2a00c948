# heirs-2: the surviving keeper's copy is not believed (open)

**Found by** a model that tested the rooms' fixes, on real processes.

**How it shows.** Of five gateways, one keeper of a room is killed and restarted, and the other is away for 4 s. No third gateway fails. An acknowledged message is still lost if:

1. its phone is on the keeper that survives, or
2. its phone has moved, and that keeper goes out a second time.

**Cause.** The survivor's copy is an [orphan](known-1-one-keeper-dies.md). The asker believes it only if its own `Departures` rule out that the dead keeper went on with a third (`Replica::may_have_gone_on`).

1. The asker has itself been out, and its `Departures` begin anew with each term.
2. A seat that has moved has no `served_at`, so only the rule that [was undone](partings-7-mover-and-an-orphan.md) could serve. That needs the term in which the copy was kept, and `gone_at` has only a gateway's last departure.

**Why it is open.** A cure was built and passed its tests, but too late for anybody to test it from outside. An orphan that is believed wrongly has a message heard twice, so it was reverted.

**That cure** is the commit "Find an orphan whole on the word of every gateway that could have gone on", about 300 lines. The orphan's keeper gathers the evidence, so it does not matter where the asker has been.

1. To go on without this keeper, the dead one needed a third, or none if it was alone.
2. A roster names the keepers that its home has struck off, until another keeper has heard that. Each gateway remembers such names, and knows when it may have forgotten one.
3. A gateway that has stayed in since the orphan's last view has had every process that was in meanwhile in its own view. It lists them, from when the orphan's *process* came. So the order of departures does not count, which was [heirs-4](heirs-4-third-keeper-goes-out-too.md).
4. Each of those must deny having had such a roster, unless the orphan's keeper saw its term end. One that has died, or runs 0.2.0, never does.
5. The gateway that stayed in is not leaving, and a home that has struck a keeper off does not go on alone while a member has yet to speak. So the dead keeper was not alone.

| Check of that commit | Result |
|---|---|
| The expected failures of heirs-2, partings-7 and heirs-5 | All four pass. |
| heirs-4's test | Passes. It fails if an admission is ignored, or a suspect is not waited for. |
| 300 fresh seeds each of `--groups`, `--split`, `--succession` and `--one-fault` | All passed, before the cure of vigils-2 was added. |
| 100 seeds of `--orphans` | All passed. An orphan was found whole in 3 of 8 that were looked at. |

Nothing tests the second half of rule 5, or a gateway that has forgotten. The cure needs a gateway that stays in, so it does nothing where the loss of two puts all out, as among three or four. It can also delay giving a message up by 5 s.

**Tests.** Both are expected to fail.

1. `a_keeper_that_was_cut_off_when_the_other_died_loses_no_message_of_its_own_phone` loses 25 messages. It passes with the phone on a third gateway.
2. `a_member_that_has_moved_loses_no_message_if_one_keeper_dies_and_the_other_is_paused_twice` loses 6. It passes with one pause.
