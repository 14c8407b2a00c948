# A cluster of two

Two judges have no majority while one restarts, so [each deploy lost every room](bugs/ops-3-deploy-of-two.md). A silent judge may be [dead or cut off](dead-or-cut-off.md).
But one that leaves can say so. That design was built, and [taken out again](#why-it-was-taken-out).
[A quick restart is now survived](#what-is-safe-a-quick-restart), and [no slower one can be](#why-no-slower-restart-can-be-survived).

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

## What is safe: a quick restart

A judge that starts gives no lease for 1.3 s, since it cannot know who holds its predecessor's. That wait only keeps its roll complete. On a bench of two the other's roll is complete already:
everybody who is in holds that one's lease. So a judge of two that is in takes the new process's early answer for a lease. The answer must come with the benches in force, and have the asker on its roll.

- **Nobody else counts such an answer, and nobody enters by it.** So any other gateway that is in by that bench has the survivor's real lease, and each has the other in its view.
- **Two cannot rest on each other's.** A process that gives early answers has no lease of its own, and so is not in.
- **Lists.** The answer brings the benches, which are merged first, and it lasts as long as a lease. That is all that a census asks of one. Half of a bench is still no cluster.
- **Fresh starts.** A process whose list lacks the survivor learns no bench from it, so its early answers do not count. It is in 1.3 s after its start at the soonest, and all that its predecessors gave has run out by then.

The survivor's last lease has 0.9 to 1.2 s left when the other exits or crashes. The tests restart after up to 700 ms, which covers `systemctl restart`, and not a new pod.
The first table dismissed this option for that limit. It was the only safe one.

## Why no slower restart can be survived

Could rooms just wait, with nobody in, until the partner is back? Take two histories in which B leaves in good order, A hears nothing for 10 s, and then a new B answers with the whole list and an empty disk.

| meanwhile | what A's members are owed |
|---|---|
| B was down. | Nothing. They could go on. |
| B was cut off, ran with a list of itself, and confirmed messages in the same rooms. It was then restarted. | An error, since they have missed those. |

A hears and stores the same in both, so members that go on in the first have a silent gap in the second. The manual forbids that start, but 0.2.0 gave code 3 for it. The second history needs only
the 1.3 s of a first start, so no longer absence is safe. Unsettled connections are alike: that B may have reset their IDs. `a_deploy_of_two_ends_no_term_and_loses_no_member` stays an expected failure, for its absence of 10 s.
