# Replacing a copy before dropping it

## The problem

"Five gateways survive two deaths" was false. [The planner](placing-the-copies.md) dropped a copy as soon as it was silent for 0.4 s or late for 0.25 s, and the other two went on
confirming. If those two then died, the log was lost, although the third gateway had only had a hiccup. Three finds were the same fault:

| Find | What confirmed a message |
|---|---|
| [chronicle-8](bugs/chronicle-8-two-deaths-after-a-hiccup.md) | Two copies of five gateways, after a pause of 0.36 s |
| [trails-1](bugs/trails-1-last-copy-confirms-alone.md) | One copy of three gateways, in a deploy beside a pause |
| [logs-9](bugs/logs-9-copies-stay-in-one-zone.md) | Three copies in one zone of three |

We had first answered with a sentence, that a silent copy counts as one of the two faults.

## The rule

**While a recruit can be had, a copy that has not ended leaves its row only in the change that lists its replacement.** A listed copy must acknowledge, so its shard confirms
nothing meanwhile. The planner already did this for a shard's last copy, and no stored or sent structure changes.

A recruit can be had if any gateway that is heard lacks a copy. Sound ones come first. Benched and leaving ones are used only to keep the least that the cluster's size demands:

| Members that have neither finished nor been silent for 31 s | Copies that confirm, if so many are heard |
|---|---|
| Five or more | 3 |
| Two to four | 2 |

So among three gateways a death still costs no snapshot, and the other two go on. If one of those two is leaving, it stands in until the third is back or has been silent for 31 s.

## The options

| Option | Why not |
|---|---|
| A fourth copy, so that one can be dropped at once | A third more memory and replication at all times. It was not built. |
| Drop the copy, but let it keep its data | It lacks what was confirmed since, so the loss only gets smaller. |
| Every leaver keeps its copies until it has finished | Among three it would spare one snapshot in a deploy with a death. But `hand_over_logs` without a drain would never end, and a leaver that is killed in its drain would stall rooms. It is kept only where fewer than the least would remain. |
| Repair every row that has two copies in one zone, even in an overload | Such a row outlasts any two deaths and the loss of any zone. Only a row wholly within one zone is a repair. |

## What it costs

A dead machine's shards wait for a snapshot and one more change of the plan. A process that restarts has ended, so it is dropped at once, as before.
In the log's simulation, whose snapshots are small, gateways with no fault of their own waited:

| Fault | Seeds | Median | Worst |
|---|---|---|---|
| One kill | 22 | 397 ms | 680 ms |
| Two faults of one shard | 230 | 670 ms | 1,109 ms |
| Two gateways with slow or dead links | 140 | 662 ms | 2,090 ms |
| One zone of three | 70 | 414 ms | 702 ms |

Full histories take longer, and **pass the promised second.** On 32 cores, with 150,000 sessions of `harbor.toml` in three zones, one gateway was killed and stayed dead.
These are the longest waits among 48 rooms of other gateways, in three runs each:

| Gateways | 0.3.0 | With this rule, before the change below |
|---|---|---|
| 3 | 689 to 787 ms | 590 to 897 ms |
| 4 | 665, 599, 625 ms | 1,410, 1,186, 1,008 ms |
| 6 | 664, 577, 534 ms | 1,697, 1,187, 1,595 ms |

In both the dead gateway's one zone mate takes every snapshot. So a row that waits, and is in two zones already, now takes any gateway, and is spread afterwards. A row in two zones keeps both promises.
Among six that cuts the most snapshots for one gateway from 30 of 60 shards to at most 10, and moves most of those copies twice.

It cannot help among four, where only one gateway lacks those shards. There the choice is a fourth copy, or to drop the silent one at once, since four gateways are promised to outlast only one death.
`known_issue_among_four_gateways_one_takes_all_of_those_snapshots` is expected to fail until then.

## Mistakes

- The first form dropped ended copies at once in every case, so a log with one living copy confirmed alone. A scripted test caught it.
- When five of six left, rows of three leavers looked whole, so the one that stayed got them only after the drain. A model that was mending the votes noticed it.
- We kept a gateway with dead links as the second copy when the rest were leaving. That stopped every room, so a leaver now stands in for it.
- Two seeds in which stalls in turn had added up to over 3 s now pass. That was only timing: a sweep found seed 202, which is expected to fail in their place.
