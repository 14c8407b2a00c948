# Going back from a list with mistyped addresses left the cluster out

**Found by** a model that tested the operator's tools. [Telling judges by their addresses](known-7-replaced-judge.md) caused it.

**How it showed.** Three gateways reloaded a list in which two addresses reached nobody, and 4 s later the good one. All stayed out, and refused it for dropping silent judges that were running. 0.2.0 was in again at once.

**Cause.** The two went out after 1.2 s, which made them ready for any bench, and their stamps stayed fresh for 1.3 s. So the third added a bench with addresses at which no judge had ever been, and none could agree to retire it.

**Fix.** A gateway whose address has changed is not ready until a beat or an answer has reached it at the new one. A process that starts needs no such rule, since it has a stamp only from an answer.

**Test.** `going_back_from_a_list_whose_addresses_reach_nobody_brings_all_in_again`, which failed before, and the tester's script.

**Cost.** None.
