# A cluster of two

Two judges have no majority while one restarts, so [each deploy lost every room](bugs/ops-3-deploy-of-two.md). A silent judge may be [dead or cut off](dead-or-cut-off.md).
But one that leaves can say so. This design was built, and [taken out again](#why-it-was-taken-out).

## Options

Only the last two were built. The others were weighed by reading.

| option | outcome |
|---|---|
| The new process gives leases at once | It cures only restarts of under a second. |
| A fixed judge breaks the tie | The other still goes out when that one restarts. |
| The leaver changes the judges, as a list does | Each exit waits 1.3 s for a census, and the list then pulls the other way. |
| A leaver gives its proxy in every beat, from SIGTERM on | Built first, since no loss can defeat it. But a leaver whose partner died could then not drop it by a reload. One of 700 `--cluster` seeds never healed: 700244. |
| **Its last beat gives the proxy, in six copies** | Built. 20 of 20 restarts held with 20% loss. |

## The design

Once a judge has shut down, its beats give its proxy. The other judge of a bench of two then needs only its own lease on that bench, until the leaver's successor gives it one.
A process that has given its proxy takes none.

Everybody else needs both leases, and so is on the holder's roll. That leaves two holders. Each would have heard the other's predecessor, so each started before the other did.
This needs what the cluster always needed: no two live judges have one number.

**Half of the judges may be removed in silence**, since half is no majority. A holder is one. So a census refuses to drop a silent judge of two while the other has yet to
hear from it that it holds no proxy. A successor can learn the bench from a third gateway, so no timer could replace that word. A holder takes no proxy that was sent before it heard another process of that judge, so the word stays true.

## What it costs

- If one of two has restarted, and the other dies before they have been in together, its removal needs a restart where a reload did.
  One of 1,000 `--cluster` seeds met that, and is kept as an expected failure. The log says what to do. A deploy that always loses the rooms is worse.
- A fresh start that leaves a running holder off the list, behind a split, is now two clusters, as it is with any running majority. The manual already forbids it.
- A gateway that is being added holds no proxy, and is out while either judge restarts. Larger benches have no proxies: four with one dead still cannot be deployed.
- A leaver that is killed, or cut off as it exits, gives no proxy.
- Three spare bits of a beat. 0.2.0 neither gives nor takes a proxy, so the upgrade itself still loses the rooms. Not timed.

## Why it was taken out

Every rule for changing the list assumes that half of a bench is no cluster, and a holder is one. A tester found [one such rule](bugs/pairs-1-holder-beside-a-new-list.md), which one condition mends.
The next has no such cure: one of two is stopped in good order, and started with a list of itself while the other is cut off. It hears what any first start hears, and the holder is in too.
The manual forbids that start, but without proxies it gives one cluster. Two orders with no error are worse than a deploy's code 3.
