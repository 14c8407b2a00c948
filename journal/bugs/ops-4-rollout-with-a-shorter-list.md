# Removing a node by a rollout put the whole cluster out

**Found by** a model that tested the operator's procedures. Rooms were reset about 100 times.

**Cause.** The manual applied a list by a rollout, in which pods with the old list had two of four judges.

**Fix.** [The manual](../../docs/cluster.md#kubernetes) now reloads first, and removes the node once the list is in force.

**Test.** `any_number_of_running_gateways_can_be_taken_off_the_list_and_then_stopped_with_nobody_put_out`. The script was adapted to those steps, with
its rollout after them, and had no reset. It runs the manifest's command in namespaces: `kubectl` itself was not run.

**Cost.** None.
