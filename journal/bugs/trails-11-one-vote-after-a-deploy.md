# trails-11: a hiccup in a deploy left one voter

**Found by** a model that followed other testers' leads on the real programs.

**How it showed.** While one of three drained, another stood still for 0.8 s. The third became the only voter, and its death stopped the cluster for good.

**Cause.** Beside a leaver, a voter was dropped after 0.4 s of silence. Two gateways never regained the third vote.

**Fix.** A leaver keeps its vote for as long as it runs, if a voter that has been silent for under 5 s would go with it. If the group has shrunk all the same, its leader restores the three once two are heard, with the absent one awaited.

Two relatives were fixed with it. No vote or lead passes to an heir that has not beaten since the leave ([logs-8](logs-8-stop-beside-a-fresh-death.md)). And the last voters' exit waits up to 5 s for a paused gateway that stays ([logs-1](logs-1-scale-in-beside-a-pause.md)).

**Test.** `a_hiccup_in_a_deploy_does_not_leave_one_voter`, `no_vote_passes_to_a_gateway_that_died_just_before_the_others_were_stopped` and `the_votes_reach_the_gateway_that_stays_although_it_was_paused_as_the_others_were_stopped`. All failed before.

**Cost.** A leaver's votes pass up to one beat later.
