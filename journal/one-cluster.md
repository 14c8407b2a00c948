# One cluster through any change of the list

Each gateway counted the judges of its own list, and [rules](cluster-growth.md) made its quorum meet those of the lists that others might have. They had holes
that gave two clusters (K7, judges-1, judges-4), and margins that kept a sound cluster out (judges-2, tracks-12). Every room then has two orders, and
confirmed messages are lost with no error. The seeds missed it, since they kept lists one gateway apart.

## Options

| option | outcome |
|---|---|
| Mend each hole | Not built. Five more special cases, and K7 would stay. |
| A flag that forbids newcomers to found | Not built. Unsafe when forgotten. |
| A first start hears all but one | Built earlier, and reverted. It overlooks a cluster of one, and leaves judges-1. |
| **The judges in force are shared state, and change jointly** | Built. It replaces `shortest`, `former`, `displaces`, founding, the last bench and the wait for every judge. |

## The design

A *bench* is a list's judges, with a generation. A gateway has a set of benches in force, and needs a majority of each. Every beat and answer carries the set.
Two sets merge into their union, less what is older than the oldest of either. So news may come late, twice or in any order.

1. A process starts with a bench of no judges, so it is out, and gives no lease. It learns only from gateways on its list, and from judges in force.
2. Once a judge of a list has heard **every** gateway on it with that list, it adds that bench. This only asks more of everybody, so it is always safe.
3. Once all of them have had that bench at one instant, and 1.3 s more have passed, it retires the older ones. A beat returns the judge's clock, which shows the instant.
4. It refuses step 3 while a majority of an older bench is off the list and has not been heard with the new one, unless each new judge has [the operator's word](bugs/stewards-3-recovery-restart-never-ends.md). At first that was a start with the list.

After the instant, each listed process needs the new judges, and so does any later one, since it learns from those. A gateway off the list may know only the old bench.
But half of that bench knows the new one, and each lease comes with the set, which is merged first. Leases from before have run out. So any two that are in share a bench.

A first start is the same change, from the bench of no judges. If anybody on the list knows a cluster, the others join that.

## What no rule can give

A silent machine may be dead or cut off. Starting gateways with a list that lacks it is the operator's word that it has stopped. Step 4 asks for the same word, so reloads
of a running cluster never give two. A gateway that was taken off the list must be stopped before it is put back: it may know only retired judges, and would tell those that restart.

0.2.0 sends no set. Its judges are taken for the first generation once it says that they let anybody in. It keeps its own rules, so change no list while releases are mixed.

## Wrong guesses

- A first start demanded equal lists. Nine of the first 307 old seeds then never healed, since they stop everybody halfway through a change. Accepting any lists is unsafe:
  one old disk could found the old cluster again. They may now differ by one gateway, which is heard too.
- Generations came from the wall clock at first, so that a new cluster would outrank a stray gateway. Two benches of one first start could then retire each other.

## Tests and cost

Each `--cluster` seed now also plays an operator who starts, stops, reloads and edits at random amid splits. Before the fix 3 of its first 300 seeds gave two homes.

- A first start, also after a power cut, needs every listed gateway. Before, it needed most of the list and all judges but one.
- New judges come into force only when every listed gateway runs with the list. Until then the old ones serve.
- After the loss of most judges for good, the new judges need a restart, where a reload did.
- Beats and answers are 36 bytes longer with eight judges. That was not timed.
