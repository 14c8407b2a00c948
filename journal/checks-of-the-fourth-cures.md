# The fourth cures of 0.2.0's bugs

They are the commits after 846982ac. [The third](checks-of-the-third-cures.md) has the earlier ones, and [their cost](cost-of-the-bug-round.md) is timed together with all others.

## The testers

All were models, and none had written what it tested.

| Part | Finds | Of those, caused by these cures |
|---|---|---|
| The core and the cluster at 846982ac, with a record | annals-1 | |
| Clients, the ferry and browsers, the same | pockets-1 and 2 | |
| The operator's tools, the same | wardens-1 to 4 | |
| The cures of take-overs | batons-1 to 5 | |
| Those of keepers and judges | vigils-1 and 2 | vigils-1 was a hole in one |
| Those of the transport | wakers-1 and 2 | wakers-2 |
| The cures of batons and vigils | sextons-1 to 4 | sextons-2 and 3 |
| The last record, at 2c2c37d2 | reckoners-1 | |

No new tester has tried the cures of wakers-2 and sextons-2, and nobody reran wardens-4's script.

## What came of the open bugs

| | Bugs |
|---|---|
| Mended | groups-400047, heirs-1, relays-2 and 5, parked-1 under `ulimit -f`, quorums-1, 4 and 6, ops-13's restarts, the eight plain seeds, batons-1 to 3, vigils-1, wardens-1 to 4, pockets-2, sextons-2 |
| Mended in part | relays-3 and 4, vigils-2, known-37, dials-11, web-14 |
| Built, and taken out | heirs-2, partings-7 and heirs-5, by [an inquest](bugs/heirs-2-orphan-is-distrusted.md) that came too late for a tester. web-12, whose cure [caused wakers-2](bugs/wakers-2-withheld-acks-keep-out-a-lost-request.md). |
| Tried, and failed | annals-1, quorums-5, ledges-10, known-25, known-58, crowd-100795, a lossy home |
| Only argued | parked-1 beside 0.2.0, dials-6, known-4, batons-4, known-66, known-38, partings-3, diaries-2, asides-4 |
| Not tried | tallies-1 and 5, known-12, 18, 30, 43, 55 and 63, specs-7, wakers-1, sextons-1, 3 and 4, reckoners-1, and [a quick member's reset](bugs/slow-gateway-resets-a-quick-member.md) |

Of the eight plain seeds, four were one bug of the product's. The others were three rules of the checker's, which [a second reader](second-reading-of-the-checks.md) agreed were wrong.

## The last record

It has 29 runs, 143,000 connections and 7.7 million messages heard, through 68 kills, 39 pauses, 44 cuts, 33 evacuations and 30 take-overs. Three runs rolled from 0.2.0 and back. Its own checker caught 11 of 11 planted lies.

No message that a FIN or `confirmed` had covered was lost to a member that stayed. 86 that had only an ACK were, each with its own gateway's kill, which is known-3.
680 went unheard where no listener outlasted the fault, of which those that were traced are known-2. Another 40,900 had nobody sure to hear them, and were not judged.

It did not judge overload, memory, scale, routes, the ferry, browsers, C, most of the API and of security, changes of the list, disk faults, or two keepers that fail together.

## Other checks

- **The first testers' scripts** ran once at 2c2c37d2, and 149 of 152 passed. Those of known-3, 4 and 6 show their open bugs. All controls passed, studio-10's only at a second try, after a timeout.
- **Their scripts for ddf82da** ran only in part there. Of the first 100, only the four that [need adapting](old-bugs-at-0.2.0.md) did not pass, and we did not adapt them.
- **Fresh seeds**, on the last change to the product: 50,000 plain, 2,000 knots, 1,500 groups, 1,000 each of clusters and moves, 500 each of rooms, ferries and orphans, 200 each of splits, single faults and successions, and 100 crowds all passed.
  [One of 500](bugs/unkept-500124-message-unheard.md) with `--unkept` failed.
- **The README's demo** ran from a fresh clone, and kept every promise.
- **Planted bugs.** Of the five that had not been caught, two now are, and one is in a grosser form. [Two are still not](bugs/planted-bugs-of-hand-overs.md). At 2c2c37d2, 31 of the 147 were run, and all were caught. All have never been run on one commit.
  Our own runner first took patches out with `patch -R`, which misplaces those without context, so its first results were discarded.
- **`false_alarms`** of `testbed/routes` failed once, while other real-clock scripts shared its CPUs. It then passed 20 times with only its own copies beside it. With 120 phones at once on 8 CPUs, 846982ac fails it too.

## Leads that nobody has traced

- A soak in which 0.2.0 also made late calls lost messages before clean FINs, which may be parked-1. Some process also logged twice that its auditor had repaired a group.
- A change of networks in mid-dial, with the first one dead, skipped a healthy gateway in 3 of 175 dials.
- With a ferry beside it, or with phones that kept dialling its own address, a leaving gateway took all of its 25 s.
- Under a CPU quota, two ticks came over 20 ms early. `Ticker` takes its start from the worker's round, whose time may be stale.
- By reading, a tunnel's close may be lost if the phone exits in mid-download.
