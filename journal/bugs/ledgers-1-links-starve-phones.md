# ledgers-1: rooms that fill a home's uplink stop its own phones

**Found by** a model that tested the core and the cluster under load. **It is open.**

**How it shows.** With stock socket buffers, and rooms that offered 1.3 times the uplink, 4 of 4 phones heard nothing for 45 s and timed out.

**Cause**, not confirmed by a patch. A blocked socket withholds every phone's turn, but links go on sending into the same queue, so it never empties.

**An untried cure.** Withhold links' turns too, and share the room that is freed.

**Test.** `testbed/known/cases/run ledgers-1`.
