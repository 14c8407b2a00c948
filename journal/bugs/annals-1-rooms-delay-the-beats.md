# annals-1: in an overloaded cluster with many rooms, one kill puts every gateway out

**Found by** a model that checked a record of clients against every promise. **It is open.**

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
