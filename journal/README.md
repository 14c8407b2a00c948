# Journal

Each key decision: the problem, the options tried with their numbers, and what failed. A figure here is of its own
commit. The current ones are in [docs/](../docs/performance.md).

| Subject | Decisions |
|---|---|
| Rules 1 to 6 | [One owner](rule-1-one-owner.md), [no pending flag](rule-2-no-pending-flag.md), [what a send accepts](rule-3-send-accepts.md), [reset tokens](rule-4-reset-tokens.md), [handshakes](rule-5-handshakes.md), [the fleet](rule-6-fleet.md) |
| Deploys | [Take-over](take-over.md), [parked streams](parked-streams.md), [their cost](parked-streams-cost.md), [when an old process may exit](when-an-old-process-may-exit.md), [which releases take over](take-over-versions.md), [a connection as bytes](snapshots.md), [the record's schema](record-schema.md), [its version 2](record-version-2.md), [late posts](late-posts.md) |
| Endings | [A drain that guesses nothing](drains.md), [which ACKs are withheld](withheld-acks.md), [discarded data](discarded-data.md), [what a close confirms](closing.md), [timeouts and pauses](endings.md) |
| The cluster | [Who is in](cluster-membership.md), [growing it](cluster-growth.md), [links](cluster-links.md), [moves between gateways](moves-between-gateways.md), [those on real processes](moves-tested.md), [the handles' moves](handles-between-gateways.md), [groups](cluster-groups.md), [evacuation](evacuation.md), [at scale](cluster-at-scale.md), [checked from outside](cluster-check.md), [time loses no member](time-loses-nobody.md), [a replacement's late messages](replacements-traced.md), [a deploy by moves](deploy-by-moves.md), [a lost home's messages](a-lost-homes-messages.md), [lost moves](lost-moves.md) |
| Browsers | [WebTransport](webtransport.md), [reliable reset and the drafts](reliable-reset.md) |
| Any network | [Routes](routes.md), [dialling a name](dialling-a-name.md), [the ferry](ferry.md), [its cost](ferry-cost.md), [a player's address](ferry-address.md), [why a player lags](why-a-player-lags.md) |
| Overload | [A heavy sender's backlog](backlogs.md), [a player's rate](receive-rate.md), [newcomers in a surge](newcomers.md), [a restart's rush](restart-rush.md), [one eviction score](one-score.md) |
| CPU | [The baseline](baseline.md), [a message](cost-of-a-message.md), [where a backlog waits](where-the-backlog-waits.md), [a byte of bulk](cost-of-a-byte.md), [a handshake](handshake-cost.md), [socket calls](socket-edge.md), [AF_XDP](af-xdp.md), [choosing it by default](choosing-the-datapath.md), [the tail](the-tail.md), [our own time](our-own-time.md), [packet keys](packet-keys.md), [a packet's way](way-of-a-packet.md), [the streams](streams-hot-path.md), [the loop](cost-of-the-loop.md), [fan-out](fan-out.md), [ciphers](ciphers.md), [receiving past UDP](receiving-past-udp.md), [handshakes together](handshakes-together.md), [the handles](handles-speed.md), [their tail](handles-tail.md), [their downloads](downloads-on-the-handles.md), [the flat record](flat-record.md), [outside the connection](outside-the-connection.md), [clean paths](clean-paths.md), [the handles' memory](handles-memory.md), [their overlap](handles-overlap.md), [short backlogs](short-backlogs.md), [slow spells](slow-spells.md), [training a cluster](training-a-cluster.md) |
| Measurements | [0.3.0's figures](figures-of-0.3.0.md), [0.2.1's figures](figures-of-0.2.1.md), [0.2.0's speed](speed-of-0.2.0.md), [0.1.0's figures](figures-of-0.1.0.md), [what the fixes of lost data cost](cost-of-0.2.0.md), [what the cures since 0.2.0 cost](cost-of-the-bug-round.md), [varied mixes](mixes.md), [capacity](capacity.md), [figures of earlier code](earlier-figures.md) |
| The manual | [A newcomer's trial, and its size](newcomers-trial.md) |
| Starting points | [The prototypes](prototypes.md), [the changes before 0.1.0](changes-before-0.1.0.md) |
| The loop | [One loop, and its sockets](one-loop.md), [one scheduler](scheduler.md), [our own lateness](our-own-lateness.md), [allowances that fit](allowances.md), [paced turns](bugs/K24-K26-K27-stalls-past-capacity.md), [a connection in parts](connection-parts.md), [how 0.1.0 shares](shares-in-0.1.0.md) |
| Memory | [The budget, and what a phone costs](memory.md), [a mass change of network](mass-move.md), [a light client](light-client.md), [shared tables, and what a peer can reach](strangers.md) |
| Protocol | [ACKs and repeats](acks-and-repeats.md), [progress after an outage](progress.md), [congestion control](congestion.md), [moves, shedding and the MUSTs](conformance.md), [scarce IDs](scarce-ids.md), [a dead machine](failover.md), [resumption](resumption.md), [secrets and trust](secrets-and-trust.md), [restart hints](restart-hints.md), [disks](disks.md), [a stop during a reload](stop-during-a-reload.md), [senders with frames](senders-with-frames.md), [limits of paths](limits-of-paths.md) |
| API | [Feeds, priorities and queues](feeds.md), [streams' turns](turns.md), [those of 0.1.0](turns-in-0.1.0.md), [broadcast groups](groups.md), [the async handles](async-handles.md), [take-over on the handles](take-over-on-handles.md), [beside quinn](beside-quinn.md), [a worker as a task](worker-as-a-task.md), [where a window starts](windows.md), [datagrams](datagrams.md), [the C interface](c-interface.md) |
| Testing | The checks of [0.2.0](checks-of-0.2.0.md) and [0.3.0](checks-of-0.3.0.md), [the simulator](simulator.md), [starvation there](starvation-in-the-simulator.md), [the release's faults](reviewed-faults.md), [models and fuzzing](model-checking-and-fuzzing.md), [simulated phones](phones.md), [interop](interop.md), [the audit](audit.md), [forty gateways](forty-gateways.md), [load runs of earlier code](earlier-load-runs.md), [deploys under faults](deploys-under-faults.md), [endings on real processes](endings-tested.md), tests that were changed [for 0.1.0](second-reading.md) and [for 0.2.0](second-reading-0.2.0.md), [a second reading](second-reading-of-0.2.0.md), [another](second-reading-overload.md) |
| Finishing 0.2.0 | [The outside check](outside-check-of-0.2.0.md), [old bugs and fresh seeds](old-bugs-at-0.2.0.md), [the cluster on separate machines](cluster-on-machines.md), [one large gateway](one-large-gateway.md), [the published figures](figures-of-0.2.0.md), [a last look at speed](last-look-at-speed.md), [skimming](skimming.md), [upgrading from 0.1.0](upgrading-from-0.1.0.md), [words and hooks](words-and-hooks.md), [the last fixes' second reading](second-reading-of-the-last-fixes.md), [what being behind costs](cost-of-being-behind.md), [those measured again](last-figures-of-0.2.0.md) |
| Mending 0.2.0 | [A second copy of each log](second-copy.md), [one cluster](one-cluster.md), [detours](detours.md), [one queue for a replica](one-queue-for-a-replica.md), [who is slow](slow-beside-a-real-member.md), [granted places](places-are-granted.md), [unanswered moves](unanswered-moves.md), [when a process may exit](when-a-process-may-exit.md), [calls in a take-over](calls-in-a-take-over.md), [waits over a stop](waits-over-a-stop.md), [routes by evidence](routes-by-evidence.md), [the changed tests](second-reading-of-the-first-cures.md), [checks, costs and leads](checks-of-the-first-cures.md) |
| The second cures | [Both keepers away](both-keepers-away.md), [dead or cut off](dead-or-cut-off.md), [a cluster of two](a-cluster-of-two.md), [waiting for memory](waiting-for-memory.md), [places for a round](places-for-a-round.md), [handshakes on a full uplink](handshakes-on-a-full-uplink.md), [restored checks](restored-checks.md), [testers, costs and leads](checks-of-the-second-cures.md) |
| The third cures | [Late calls in shared memory](late-calls-in-shared-memory.md), [our own backlog](our-own-backlog.md), [large networks](large-networks.md), [dials and long frames](dials-and-long-frames.md), [rooms on lossy links](rooms-on-lossy-links.md), [testers, costs and leads](checks-of-the-third-cures.md) |
| The fourth cures | [What was mended, what failed, and what was checked](checks-of-the-fourth-cures.md), [a second reading of the checks](second-reading-of-the-checks.md) |
| The cluster on Raft | [One Raft group](raft-group.md), [its traffic](control-traffic.md), [old disks](old-disks.md), [a hundred gateways](a-hundred-gateways.md), [a second reading](reading-of-the-raft-group.md), [in-sync copies](in-sync-copies.md), [placing them](placing-the-copies.md), [the log's cost](cost-of-the-log.md), [checking it](checking-the-log.md), [driving the shards](driving-the-shards.md), [moves behind a barrier](moves-behind-a-barrier.md), [numbers and leases](numbers-and-leases.md), [leases on logs](leases-on-logs.md), [where the time goes](where-the-time-goes.md), [a message's waits](the-clusters-delay.md), [the first record](first-record-of-shards.md), [retiring the judges](retiring-the-judges.md), [making it the only one](the-only-cluster.md), [readiness](readiness.md), [closing the logs](closing-the-logs.md), [the logs' memory](memory-of-the-logs.md), [waiting for members](waiting-for-members.md), limits of [control](limits-of-control.md) and of [raw groups](limits-of-raw-groups.md), [the labs](labs-on-the-new-cluster.md), the [second](second-record-of-raw-groups.md) and [third](third-record-of-rooms-and-groups.md) records, [one under overload](record-under-overload.md), [one of the faster cluster](record-of-the-faster-cluster.md), and [the last of stock phones](last-record-of-stock-phones.md) |
| Rooms that resume | [The prototype](resuming-rooms.md), [the ledger](ledger.md), [the server's layer](rooms-layer.md), [sessions](sessions.md), [those in C and C#](sessions-in-c.md), [in TypeScript](typescript-client.md), [a record of all three](record-of-three-clients.md), [one of pages that move, and of bulk](last-record-of-pages-and-bulk.md), [the last record](last-record-of-sessions.md), [zones that are cut off](zones-that-are-cut-off.md), [confirmations](rooms-confirmations.md) |
| Fixes since 0.2.1 | [The seal](the-seal.md), [a close and a reset just after a fault](just-after-a-fault.md), [whole messages](whole-messages.md), [the bounded queue](bounded-queue.md), [turns that send their work](turns-that-send-their-work.md), [places, backlogs and blocks](places-and-backlogs.md), [real hosts and files](real-hosts.md), [safe defaults](safe-defaults.md), those [in streams](safe-defaults-in-streams.md) and [in take-overs](safe-defaults-in-take-overs.md), limits of [endings](limits-of-endings.md) and of [take-overs](limits-of-take-overs.md), of [peers and hosts](limits-of-peers-and-hosts.md), [a second reading](reading-of-the-direct-fixes.md), and [another](second-reading-of-proofs-and-tests.md) |
| Fixes since 0.3.0 | [History by length](history-by-length.md), [one seat for a join](one-seat-for-a-join.md), [naming a membership](naming-a-membership.md), [leaving a gateway](leaving-a-gateway.md), [replacing before dropping](replacing-before-dropping.md), [stopping beside silence](stopping-beside-silence.md), [elections](elections.md), [receipts for raw members](receipts-for-raw-members.md), [those at full size](first-fixes-at-full-size.md), [a second reading](second-reading-of-the-fixes-to-0.3.0.md), [what is weaker](weaker-than-0.3.0.md), [a shorter check](a-shorter-check.md) |

Beside the entries are [the seal's patch](the-seal.patch), [a patch for the first testers' scripts](first-testers-scripts.patch) and [a plot of p99 against phones](p99.svg).

## Bugs

[Each bug has a file](bugs/README.md), listed by subject. [What the first fixes cost together](cost-of-the-fixes.md) is measured apart, and
[the checks were repeated](checks-after-the-fixes.md). [The known issues](../README.md#known-issues) are those that are still open, with [their tests](open-bugs.md), and the testers' leads
are [here](leads.md) and [here](leads-take-overs.md).
