# Adding or removing several gateways at once

**These rules are gone.** [one-cluster.md](one-cluster.md) says what was wrong with them, and what replaced them.

A push of the list that adds five machines is ordinary, and so is a firewall that keeps new machines from the old ones. With three
old gateways the five newcomers were a majority of the new list by themselves, so there were two clusters, and every group had two
homes. The test for it was expected to fail, and the manual said to add one gateway at a time.

## Which changes were unsafe

Only the judges matter, which are the eight lowest numbers.

| change | majorities meet? |
|---|---|
| Higher numbers are added to eight or more | Yes: the judges are the same. |
| Higher numbers are added to six or seven | Yes: 4 + 5 > 8. |
| Higher numbers are added to five or fewer | **Not always**: 3 to 5, 4 to 7, 5 to 8. |
| Gateways are stopped and then removed | Yes. With r of 8 judges stopped, an old majority lacks at most 3 − r of the rest, and a new one has at least 5 − r of them. |
| Several lower numbers are added | **No.** |

So the manual forbade much that was safe. What was left to fix is the growth of a small cluster, which every fleet goes through.

## Options

The difficulty is the newcomers. They have never had another list, and "the three lowest are cut off, on a list of three" looks
to them exactly like "the three lowest are down". Any safe rule must therefore keep some cold starts waiting.

| option | why not |
|---|---|
| A gateway that reloads steps one judge at a time | Newcomers have nothing to step from. And steps by the clock go on in a split, while the other side stays behind. |
| A gateway that reloads needs majorities of both lists | The same gap, and it needs a rule for forgetting the old list. |
| A cold start needs every judge | Safe, but one dead judge, or one that still runs 0.1.0, would keep the cluster from starting. |
| Judges refuse gateways whose list is far from their own | On a sound network, whoever reloads 1.2 s after the others would go out and lose its groups. |
| Epochs, and judges that hand out the list in force | It would cover lower numbers too, if a cold start needed every judge. It is consensus with no disk, for a case that a choice of numbers avoids. |
| **Allow for every shorter list** | Built. |

None but the last was built: they fail on paper.

## The rule

If newcomers take higher numbers, the old judges are the k lowest of the new ones, for some k. So a gateway needs, besides its
majority, at least half of the k lowest for each k that may still be in use. Half is enough to meet any majority of k. A new process allows
for every k from 2, and one that reloads for those from its old count.

A list of under eight has only judges on it. So once every judge has said that it has the new judges, and no longer counts its old
ones, nobody has a shorter list, and a plain majority is enough. Answers carry both facts, in five more bytes, so a gateway that restarts
learns from any one judge. Nothing is forgotten by the clock.

k = 1 is left out, or no cluster could start without its lowest number. So a cluster of one must grow to two first.

**The price:** a cluster that has never had all of its judges at once tolerates any one down, but not every three. With two of the
three lowest down it waits, until one starts or leaves the list.

## Tests

`bench.rs` checks every pair of quorums for every growth from 2 to 9. `tests/cluster/lists.rs` pushes lists under splits and restarts.
With the shorter lists left out of the quorum, its three tests of growth fail with "two homes". Several newcomers with lower numbers still
give two clusters in a split, and a test that is expected to fail shows it.

## Lower numbers, later

| option | why not |
|---|---|
| A cold start needs all but one of the whole list | Complete, but two dead machines of 400 would keep a cluster from starting. |
| Running gateways refuse such a list | It is the newcomers that form the second cluster. |
| The judges are the first eight lines | The same mistake, with another name. |
| **Judges that have not yet all agreed can lose only one** | Built. |

All but one of the new judges include one of any majority of the old ones, as long as those are still judges. A gateway that reloads after a change that was already safe keeps the
rule above, and tells newcomers so. So up to eight gateways may have any numbers. The price is that a cluster which has never had all its judges no longer survives some pairs of losses.
Newcomers that push several judges off the bench can still form a cluster of their own, and the test that is expected to fail now shows that.

## Lower numbers beyond eight gateways

Eight newcomers with low numbers never spoke to an old gateway at all, since a gateway beats only to its judges. So they formed a second cluster
even on a sound network. Working it through showed two more ways to two clusters. Once the new judges had agreed, a bare majority of them was enough,
although a gateway that the push had missed still had the old judges. And a list of 0, 1 and 20 that gained 2 to 7 did not count as reshuffled.

| option | why not |
|---|---|
| A first start hears all but one of the list | The only complete rule, since any two unheard gateways may be a cluster. But two dead machines of 40 would stop every cold start, and so would turning `--cluster` on in turn. |
| A judge refuses leases to gateways with far older judges | To a judge, an asker that has already dropped two low numbers looks the same, and that change is safe. |
| Newcomers wait for some seconds | A split can last longer. |
| **A first start hears more than half of the list** | Built. |

1. Beats and answers carry the judges themselves, not a digest. New judges *displace* old ones if all but one of them can miss a majority of the old: that is four seats of eight.
2. A bench of a list of over eight lets nobody in until it is *founded*. It inherits that from any gateway whose judges it does not displace, so restarts and small changes wait for nothing.
3. Otherwise its judges count who beats to them. More than half of the list includes an old gateway, which tells of the *former* judges. Half of those must then have the new list too,
   for 1.3 s. A gateway takes no lease from a judge whose list displaces its own, so the old judges have no majority left.
4. While anybody tells of former judges, all but one of the new are needed, until the whole list has been heard with them.

**What is left.** If more than half of the list *start* with it, as newcomers or by a restart, and none of them hears an old gateway, they take it for a first start.

## No rule closes that for free

Take a list L, and any set U of two or more gateways on it. Compare two runs.

- **A:** a true first start with L. The machines of U are dead.
- **B:** U is a running cluster whose list is U. The rest of L are newcomers, and a split hides U from them.

The gateways outside U have the same files, the same empty disks and the same packets in both, for any length of time. So they do the same in both.
U cannot help, since it sees what a cluster sees that nobody is joining. So a rule that forms a cluster in A forms a second one in B.

A rule therefore only chooses a number k. A first start survives k dead machines exactly if newcomers can overlook a cluster of k. A mark on the disk would tell a restart
from a newcomer, but gateways must also come back with empty disks.

| k | a first start, or one after all have stopped | two clusters |
|---|---|---|
| 1 | Waits while any two are dead, until they are taken off the list | Never, from a cluster of two or more |
| **Under half of the list** | Needs most of the list | If low numbers more than double the list in a split |

The first was built, in "Have a first start hear all but one of the list", and reverted. It passed 1,500 random pushes of 7 to 11 low numbers to 2 to 10 gateways under faults.
But two of 40 machines that stay dead after a power cut are ordinary, and would leave every room dead. The other failure takes a change that the manual forbids.
`newcomers_that_displace_the_judges_leave_no_two_majorities_in_a_split_up_to_half_of_the_list` shows both sides of the boundary.

Writing that down showed that the failure needed no split at all: until the old gateways were reloaded, nobody spoke to them. So a judge that is not founded now calls on every unheard gateway
at each beat, and waits 1.3 s for them. One answer from the old cluster tells it of the former judges. What is left needs the forbidden change **and** a new judge that reaches no old gateway.
