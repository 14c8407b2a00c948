# diaries-4: a mover's later message passed a neighbour's FIN

**Found by** a model that checked a record of a real cluster against the promises.

**How it showed.** A phone finished, and its neighbour then said "later" and was moved while the path to the home lost packets. The first heard "later" ahead of its FIN.

**Cause.** A mover waited only for its neighbours' messages, and a FIN is an empty entry.

**Fix.** It waits for any entry of another seat's.

**Test.** `a_member_that_moves_does_not_pass_a_neighbours_fin`, which failed before.

**Cost.** More movers wait for their source's round trip to the home. Not timed.
