# Who is in a cluster

A group that spans gateways has one log, at its home, and the home is the first of a rendezvous hash over the gateways
that are in. So two gateways with different ideas of who is in give a group two logs, and its members silently stop
hearing each other. The prototype (commit 67a860a7, `journal/prototypes/cluster/`) saw that: with each gateway judging
alone, one 5 s pause left 693 logs for 415 rooms.

The needs were: never two homes, no disk, no coordinator, a lost machine out in under 2 s, nobody out for a 200 ms pause,
and under 2% of a core for each of 400 idle gateways.

## A library does not give it

**foca 2.0** (SWIM) is well kept and has no sockets or clock, so it would fit the core. The commit "Show that foca gives a
group two homes" has eight members on a virtual clock, with a probe every 100 ms and 1 s of suspicion. Each takes the
rendezvous hash over its own members. The fault lasts 5 s, and each row is 20 seeds. The figure is the longest time for
which some group of 1,000 had two homes among the members that were running.

| fault | foca alone | and "hold logs only while I count 5 of 8" |
|---|---|---|
| None | never | never |
| One is cut off | in 20 runs, 18.9 s (to the end of the run) | in 20 runs, 300 ms |
| 5 are split from 3 | in 20 runs, 18.9 s | in 20 runs, 430 ms |
| One is paused | in 20 runs, 810 ms | in 20 runs, 810 ms |

That is no fault of foca's: SWIM is weakly consistent by design. Nothing orders "the others drop me" after "I stop", and a
paused member wakes with its old view. The majority rule on top only shortens the overlap. What is missing is a lease,
and with leases there is nothing left for SWIM to do.

**chitchat 0.13** is gossip too (Scuttlebutt), so it has the same gap. It was not run. A Raft library would order the
changes, but it needs a disk to be safe across restarts, and would still need leases for a paused home.

## The roofline

A datagram to another process on this machine costs its sender 15 µs, half of it in waking the receiver. Receiving
and answering one beat takes 21 µs in all, of which the judge's own code is 0.5. So 2% of a core is about 950 beats a second.

| design | beats a second at the busiest of 400 | |
|---|---|---|
| The prototype: all to all, every 100 ms | 4,000 | 8% by this price, on every gateway. And a beat with 400 terms takes 4.4 KB. |
| Each gateway has its own few judges | 25 | Two gateways share no judge, so nothing makes them agree. |
| An elected leader gives the leases | 800 to 1,300, on one | Its death ends every lease before an election can end, so every log is lost. |
| **Eight judges, no leader** | 800 to 1,300, on eight | Built. |

Measured with `testbed/cluster/idle.py` and 400 gateways, alternately, at a load average of about 30 on 32 cores:

| | a judge | its wake-ups a second | any other |
|---|---|---|---|
| A beat every 300 ms, in four bursts | 2.57%, 2.69%, 2.92% | 82 to 227 | 0.14% |
| **Every 500 ms, in four bursts** | **1.59%, 1.62%** | 56 | 0.09% |
| Every 500 ms, spread evenly | 5.57%, 5.62% | 870 | 0.08% |

So the bursts, which are phased by the wall clock, gain a factor of 3.5, and the slower beat 1.65. Only clusters of over
200 beat slowly, since that costs 200 ms of the pause that they survive and of the time to notice a death. With 8
gateways each takes 0.32%. With 40 a judge takes 0.56% and the others 0.15%. A killed judge was out in 1.43 to 1.56 s
at all three sizes with the 300 ms beat. A wrong guess: that the first 2.78% came from an unoptimised build. An optimised one took 2.92%,
and `perf` put 70% in `sendmmsg`.

Not built: asking only five judges in each round would save 3/8 with no slower beat, but news of a death would then take two rounds.

## The design

A gateway asks each judge for a **lease** in every beat. It lasts 1.2 s for the gateway, from when it *sent* the beat.
The judge keeps the gateway on its **roll** for 1.3 s from when it *read* the beat. The answer brings the roll up to date, in
pages of 30 changes, and carries a lease only if the roll is then complete.

- A gateway is **in** while it has leases from more than half of its judges. When that lapses its **term** ends for good.
- Its **view** is the union of the rolls of the judges that it hears. So only a majority puts a gateway out.
- A judge gives a newcomer a lease only once every holder has acknowledged a roll with the newcomer on it, or 1.3 s have passed.
- A judge gives no lease in its first 1.3 s, and enrols one term of each number at a time.
- A gateway that hears no majority asks to be on no roll. Otherwise one judge that hears it would keep it in every view,
  and its groups would have a home that never serves.

The prototype's terms were numbers that all gateways raised and gossiped, seeded from the wall clock. Here a term is a
random number for the process and a count. Terms are only compared for equality, so a restart needs no disk and no clock.

## The invariant, and why it holds

> At any instant, if gateways A and B are both in, then A's view has B in B's present term, and their numbers differ.

Each then ranks itself against the other, so at most one is a group's home.

1. A and B each hold leases from a majority, so they hold leases from one judge J (see "Lists").
2. Those are from the same process of J. An earlier process gave its last lease before the later one started, and the
   later one waited 1.3 s.
3. Both have been on J's roll, without a break, since their leases were given. A lease begins before the judge reads the
   beat, and the judge's time is the longer one if the clocks' rates are within 1.3 / 1.2. A gateway that asks for
   another term has ended its last one first. So their numbers differ.
4. Say that B was enrolled after A. B's lease came with a complete roll, which had A. And J gave it either after A had
   acknowledged a roll with B, which A does only after publishing its view, or 1.3 s after enrolling B, when any lease
   of A's that came with an older roll had run out, or before A had any lease.
5. A copy of a roll loses an entry only after the judge has struck it off, and counts in the view while its lease lasts.

**Pauses.** `Cluster::view` takes the time, so a gateway that wakes is out before any of its code has noticed. The judge
has a trap of its own: if it read the clock, was paused, and then read a beat, it would count the 1.3 s from too early.
So beats wait in an inbox, and the clock is read after the inbox is taken. The simulator pauses only between steps, so it
cannot show that one. A lapse is also checked before answers are read, or a late lease could cover a gap.

**Replays.** A beat must return the judge's process number and a reading of its clock that is under 1.3 s old, and its
own time must rise. An answer names the process and time of the beat. Both are signed for one receiver. The answer
goes to the address inside the beat, so a replay reflects nothing at a third party.

## Lists

[one-cluster.md](one-cluster.md) has since replaced the rules of this section.

The judges are the eight lowest numbers on a gateway's own list. Lists that differ by one gateway give sets of judges
that are equal, differ by one more, or differ by a swap. Majorities always meet in the first two cases. With a swap they meet only if
the size is even: 5 + 5 > 9 for eight judges, but 3 + 3 = 6 for five. That is why it is eight, and not five or seven.

After a reload, the old judges count until the new ones have given leases, and for 2.6 s at most. Without that, a
cluster of one or two lost every term when it grew.

**Lists that are further apart** were at first not safe in a split. [cluster-growth.md](cluster-growth.md) has what is safe now.
Without a split they share a judge, and a newcomer waits up to 2.6 s for *every* judge that answers it, so that
three become nine in one step with nobody put out. Two other ideas failed on paper. If a gateway needs a majority of every list
that it hears of, it must some day forget a list, and both sides of a split then do. If a judge serves only its own list,
{1, 2, 3} and {2, 3, 4} split even on a sound network.

**The price of few judges** is that four particular machines of 400 put everybody out, until the list changes. Judges that
replace themselves would need consensus with no disk. Players' connections do not depend on it.

## The simulator

`--cluster` runs 1 to 13 gateways of 1 to 4 workers for 20 s of faults, with clocks up to 8% apart. It checks the
invariant after every event, from outside, by the same call that users make. It also demands that no term comes back, and
that all are in 5 s after healing. A third of the seeds have only mild faults, and there nobody may go out.

One seed in the first 11,000 broke the membership (4140). A gateway's leases lapsed, and in its next step it took a shorter list
before it had noticed. It had a majority of that list, so the ended term came back. The lapse is now checked first. No seed has given two homes,
which says little unless the rules can fail, so:

| planted bug | seeds to catch it | rule |
|---|---|---|
| A newcomer has its lease before the members know of it | 1 | two homes |
| A restarted judge gives leases at once | 3 | two homes |
| A view is good until the clerk runs again | 4 | two homes |
| Half of the judges are enough | 7 | two homes |
| A lease counts from the latest beat, whichever was answered | 22 | two homes |
| A restarted judge's old lease counts, and its old roll does not | 227 | two homes |
| A judge holds a place no longer than the lease lasts | 389 | two homes |
| Answers are read before the lapse is noticed | 177 | cluster term |
| A judge takes a beat again | 5 | out in time |
| The old judges stop counting as soon as the list changes | 106 | needless out |
| Only the minting secret is accepted | 2 | cluster heals |

A fault of the simulator's own hid overload at first. Each machine's clock lagged, but its workers were started with the
world's time, so they held back all players' handshakes for minutes. A scripted test with a player found it.

On real processes, three gateways and one of 0.1.0 shared a list, so that every lease was needed. One had a single worker
and 15,000 phones of `surge.toml`. In 36 s at full load it dropped 2.6 million datagrams, its socket dropped 46,000, and it refused
18,000 Initials. No term ended. The 0.1.0 gateway counted the beats as unroutable, and logged nothing about them.
