# annals-1: in an overloaded cluster with many rooms, one kill puts every gateway out

**Found by** a model that checked a record of clients against every promise. **It is open.**

**How it shows.** Three gateways of one worker each have 7% or 10% of a core, and 30,000 members in 15,000 rooms. One is killed, and started 3 s later. Both others are out within 4.5 s, and their 20,000 members get code 3.
In one run at 15% they counted 947 messages as lost. Without the kill nobody is out.

**Cause.** The worker that sends and answers beats also serves rooms, and a step of its `Desk` has no bound. We timed the steps at 7%, in one run. A new view has every shard go through all its rooms, which took 300 to 400 ms.
Rooms that wait for the dead gateway then make a visit take 200 ms, and the next is due 100 ms after the last began, so nearly every round had one. A beat and its answer wait for up to four such steps, and a lease lasts 1.2 s.
With one of three judges dead, each survivor needs the other's answers.

**What failed.** We left three times a visit's length after it, up to 600 ms, and put a visit off once if its step was long already. In one run both survivors then stayed in through the kill. They went out when the third came back,
in steps of 700 and 800 ms that were mostly changes of the view. Waits are counted in visits, so they grew too: the longest was 49 s, against 33. It was not kept.

**Untried.** A shard could follow a new view a few rooms at a time, but every frame now relies on its whole shard having done so. Or beats could have a thread and a socket of their own, which must then still put a gateway out whose workers hang.

**Test.** None. The simulator charges no CPU for a desk's work. The finder's script needs root and CPU quotas, and is not in the repository.
