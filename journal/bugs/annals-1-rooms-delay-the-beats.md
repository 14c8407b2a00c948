# annals-1: in an overloaded cluster with many rooms, one kill puts every gateway out

**Found by** a model that checked a record of clients against every promise. **It is fixed**, as the last section tells. The rest is of the cluster with a list.

**How it shows.** Three gateways of one worker each have 7% or 10% of a core, and 30,000 members in 15,000 rooms. One is killed, and started 3 s later. Both others are out within 4.5 s, and their 20,000 members get code 3.
In one run at 15% they counted 947 messages as lost. Without the kill nobody was out in the finder's runs.

**Cause.** The worker that sends and answers beats also serves rooms, and a step of its `Desk` has no bound. We timed the steps at 7%, in one run. A new view has every shard go through all its rooms, which took 300 to 400 ms.
Rooms that wait for the dead gateway then make a visit take 200 ms, and the next is due 100 ms after the last began, so nearly every round had one. A beat and its answer wait for up to four such steps, and a lease lasts 1.2 s.
With one of three judges dead, each survivor needs the other's answers.

**What failed.** We left three times a visit's length after it, up to 600 ms, and put a visit off once if its step was long already. In one run both survivors then stayed in through the kill. They went out when the third came back,
in steps of 700 and 800 ms that were mostly changes of the view. Waits are counted in visits, so they grew too: the longest was 49 s, against 33. It was not kept.

**Untried.** A shard could follow a new view a few rooms at a time, but every frame now relies on its whole shard having done so. Or beats could have a thread and a socket of their own, which must then still put a gateway out whose workers hang.

**Test.** The case `annals-1` of [`testbed/known/cases`](../../testbed/known/README.md), since the simulator charges no CPU for a desk's work. In place of the finder's cgroups it stops each gateway by signal once that has used 7 ms of 100.
It showed in 2 of 2 runs, with 428 and 19,905 resets, and its control in 0 of 2.

**Without a kill.** While we made that case, on CPUs that other work shared, the overload alone put the gateways out too: 15 s after a quota of 5% began, and 24 s after one of 7%. With the quota in force while the members joined,
it did so in one run at 5%, and in one of two at 7%. We did not trace those. So the case lets the members join first, and judges only the 7 s after the kill. On a much slower machine its control may show.

## On Raft and shards

The same scene at ce945c89, with 30,000 members, each gateway as the victim in turn, and up to 40 s after the restart. Beats now have their own thread, and nobody is put out.

| Share of a core | Kills | Runs in which a living gateway's members got code 3 | Messages counted lost |
|---|---|---|---|
| 7% | 3 | 0 | 0 |
| 5% | 2 | 0 | 0 |
| 3% | 3, one of them among five gateways | **1**, with 77 members | 0 |

**A second cause.** At 3% the two voters that were left took 4.6 s to elect a leader that lasted, so the dead gateway stayed in its rows. A shard that has brought nothing for 6 s resets its members
if one of its copies has no link, and an idle one has up to 2 s of that behind it when the fault comes. Two kills among five gateways at 5% showed the same, with 15 members.

The 7 s are promised only to a gateway that is cut off, and for a room whose copies are all silent. So the short wait now needs more evidence: no living copy is in reach, or most voters do not answer.
Otherwise a repair is coming, and the room has an overload's minute. Counting links to most *members* would have needed no word from the control thread, but the larger side of a split may have few of the voters.
The price: two gateways that cannot reach each other by any detour, while both hear the voters and another copy, tell their members after a minute and no longer after 7 s.

With that, 6 kills at 7%, 3% and 2% reset nobody, and no message was counted lost. `a_death_resets_nobody_elsewhere_although_the_election_takes_long` failed without it, and
`members_are_told_within_seven_seconds_if_a_copy_has_died_with_most_voters` holds the other side. The case judged whether gateways were put out, which cannot happen now, and is deleted.
