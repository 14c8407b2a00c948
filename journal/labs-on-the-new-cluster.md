# Moving the labs to the new cluster

The outside check, the fleet lab and the sessions' recorder each started processes, read metrics and cut links in their own way. They now share `testbed/rig`.

## What the judge excuses

It knew each room's home from the ranking, and excused code 3 when a fault struck that home and any other gateway. A shard's copies are the planner's choice.

| Option | |
|---|---|
| Ask a gateway for the plan | Not built. The product would write its own excuses. |
| Replay the planner in the judge | Not built. It would share the planner's bugs. |
| **Excuse any room, but only if three gateways were struck together** | Chosen. |

So two faults now excuse no room elsewhere, where they excused about two rooms in five. Three excuse every room, for 7 s where it was 2, which is the manual's new figure.
An unheard close needs three deaths, where one among two faults was enough. Three planted lies sit just inside those bounds.

## Scenarios

| Was | Is |
|---|---|
| `releases`, a rolling restart of one cluster to the release before and back | Gone, since the two clusters do not speak. The fleet lab's `releases` takes a forwarding fleet back and forth instead, which shows that IDs and envelopes pass between releases. |
| `list_changes` | `scaling` |
| `barely_out`, with pauses of 1.1 to 1.5 s | `barely_silent`, from 0.3 s, since a copy is now replaced after 0.4 |
| `all_leave` and the third of `homes_killed_in_turn` came back with empty disks | They keep their disks. Most voters' disks together are lost only to `recover`, which `testbed/resume` plays. |
| `cluster_logs` had to end at 0 | It now counts the shards that a gateway leads. The other gauges still must, and the lab fails if one is missing. |

## CI

The labs ran one after another, on a few of 32 cores. They now run in four queues, each on a quarter of the CPUs. It also plays the sessions' record, which it did not.
