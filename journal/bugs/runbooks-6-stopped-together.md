# runbooks-6: a stop of all gateways left one voter

**Found by** a model that followed the operator's runbooks.

**How it showed.** Three were stopped at once, and one had players. The other two then had no leader without it, in 12 stops of 12.

**Cause.** It forwarded packets for a second after its siblings had gone, and the votes shrank to it after 200 ms, so that it would have a planner.

**Fix.** The voters stay as they are once every member has finished or ended. Nothing is then left to plan.

**Test.** `a_gateway_that_lingers_in_a_stop_of_all_does_not_take_all_votes`, which fails without the rule.

**Cost.** The last one's exit is not recorded, so it is silent in the next cluster until it returns.
