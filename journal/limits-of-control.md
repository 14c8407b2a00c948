# What no control plane can tell

Each limit here, but the last, is two runs that look the same to the gateway that must decide, and that need opposite decisions. Silence is all that a dead gateway sends, and a cut can imitate any silence.

## A copied disk whose original nobody can reach

**Moved.** Gateway A is stopped for good. Its disk is attached to a machine at another address, which starts. The cluster must let it have A's number, and its vote, with no operator.

**Copied.** A's disk is copied block by block to that machine, which starts. A runs on, but is cut off from it and from every gateway that it reaches.

The new process reads the same bytes in both runs, inode numbers and times included, and its machine's ID is new in both. It and the others receive the same datagrams, none of them A's.
So whatever admits it in the first run admits it in the second. Waiting longer changes nothing, since the cut may last longer. If A was the only voter, the copy leads, as the moved disk must.

That rests on a choice: a moved disk keeps its place with no operator. A design could take any disk at a new address for an empty one, and ask for `recover` if most voters had moved.
But a full clone, with A's address and machine ID behind a cut, is the same as a restart for every design.

A could end itself when it hears no majority. But a gateway's own connections must not depend on the cluster, and a sole voter always hears its majority.

**The choice has since been changed** for [every copy that the disk can tell](old-disks.md#copies-and-backups-again), and for a sole voter. What is left is a clone with its original's file and machine ID, at a new address.
Its twin run is a reboot with a new address from DHCP, where the gateway must rejoin with no operator. It could rejoin with a new number, and that would be a cure, but a power cut of such a fleet would then leave every old number silent, and need `recover`.
A clone at its original's address is a restart for every design. `a_full_clone_does_not_replace_an_original_that_is_cut_off` is expected to fail.

## Restored voters, when all that knew better are away

**Power cut.** All machines stop at time t. Most voters return, and the rest never do. They must elect a leader with no operator.

**Restored.** The cluster ran on after t. Then all stop, and the same voters return with their disks as they were at t. The rest are down or cut off.

Their disks and datagrams are the same, so they elect in both. A counter that no backup restores would tell the runs apart, and a state directory has none. A voter now asks every gateway that it knows or hears, so one that answers within 0.5 s is enough.

A file that was put back [does tell them apart](old-disks.md#copies-and-backups-again), so this now holds only where the disk is as it was to the last block. Every rule is a function of the disks and datagrams, so it elects in both runs or in neither.
Neither means that a power cut with one dead machine stops every room until an operator comes, and the promises rule that out: five gateways survive two deaths, and such rooms begin again within a minute.

## A room whose last copy stays silent

After a power cut, a shard's copies A and B have restarted empty, and C is silent.

**Dead.** C never returns. **Cut off.** C runs, and has the only record of messages that were confirmed.

A new log is right in the first run. In the second it drops confirmed messages while a copy of them is alive. We looked for evidence that separates them:

| evidence | why it is not used |
|---|---|
| C's lease has lapsed | It shows that C has no moved connection, and nothing about its logs. |
| C drops its copies when its lease lapses | Then three copies behind a cut, or a cluster with no majority, lose every room after two minutes. |
| Every other member has restarted too | One zone that kept its power behind a cut looks the same. |
| ICMP says that C's port or host is unreachable | It is not authenticated, and a firewall that rejects says the same. |
| Another disk answers at C's address | A floating or leased address can leave a machine that still runs. |
| Another disk has C's port, in the same boot of the same kernel and network namespace | Sound, and not built. It covers only a wiped directory, and no power cut. |
| C restarts, or the machine's owner says that it has ended | These are what the cluster waits for. A cloud's hook for a terminated machine can run `moorline cluster remove`. |

This holds for logs in memory. Copies on disk would bring A and B back whole, for [about 200 MB/s of synced writes](in-sync-copies.md) on each gateway.
That `/readyz` says 200 meanwhile is a choice: the rooms wait on every gateway alike, so failing it would only take the other rooms away too.

`status`, the log and the alert on `shards_stranded` each say to start or remove the silent gateways, and the first two name them.

## Resets after a restart beside a silent gateway

A restarts, S is silent, and a packet comes with an ID of A's former process. The gateways have shared addresses.

**Stayed.** The connection was on A, and S is dead. **Moved.** A sent the connection to S just before it crashed. S is cut off from the gateways, and serves that phone.

Only A's former process and S knew of the move. So a reset in the first run is a reset of a live connection in the second, until S's lease has run out, which is 113 s after it fell silent by default.

This is a limit of moves that two gateways commit alone, and not of every design. These would lift it, and none was built:

| design | price |
|---|---|
| Sync each move to the source's disk first | A sync in every move, no move while a disk is frozen, and nothing gained after a wipe. |
| Note each move in the restart hints first, with no sync | The cheapest, and the one to build. It covers every restart without a reboot. A thread writes the hints, so each move would wait for it, and none would happen while the disk is frozen. |
| Tell the voters of each move first | Every move waits for the Raft group, and none happens without a majority. |
| A short lease, after which S closes what it has adopted | [Phones would depend on the Raft group.](numbers-and-leases.md) |

The cost today is time: stock phones end by their idle timeout. Sessions dial again by themselves, and `moorline cluster remove` ends the wait at once.

## An order that is sent to the wrong gateway

An order is signed for one process, so it is served once at most. But someone on the path could still carry the whole exchange to another gateway that has the same keyring.
The operator proves only the keyring, and address translation does the same thing legitimately. That was a choice, and no limit.

| option | outcome |
|---|---|
| Sign the address that was dialled | Not built. `127.0.0.1`, a Service and a NAT all name a gateway by an address that it does not know, and two sites may use the same private ones. |
| Have the program ask `status` for the ID first | No cure: that exchange can be carried too. |
| **The operator gives the ID, and `remove` and `recover` sign it** | Built. The flag is required, and the refusal does not tell the answerer's ID, which would invite a paste. |

Without the check, `an_order_that_reaches_another_cluster_with_the_same_keyring_is_refused` removes the other cluster's gateway.

`status` changes nothing, and its signed answer has the ID and the addresses of the cluster that gave it. `init` has no cluster to name. If carried, it is refused by any gateway that has a cluster or a seed with one,
so it can only found where nothing was. It used to print the address that was dialled, and now prints the one that the founder has signed.
