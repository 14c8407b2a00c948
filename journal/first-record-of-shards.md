# The first record of the shards and of rooms that resume

A model that had written none of the code listed the promises, recorded what clients sent and got while real gateways failed, and
checked the record. It also read the log, control, the shards' driver and the rooms' crate for each promise.

**No confirmed message was lost, repeated or reordered, and no gap was silent.** There was one wrong answer and one lasting outage.

## Finds, worst first

1. **After a power cut, most rooms wait for the machines that stay dead.** All six gateways were killed and four restarted. Raft had a leader,
   and all four said `/readyz` 200, but 1,551 of 2,048 shards had no copy up for the 55 s of the run. The manual said that the cluster is back
   once most voters run. This follows from the rule that no log is replaced while a copy may be alive, so the manual was changed, and not the rule.
   `cluster remove` of the two brought all rooms back within 2 s, with `Gap`. A row with one ended copy can confirm nothing more,
   so what the wait guards there is the silent copy's messages, and not the order.
2. **A dead session replaced the living one of the same player.** Its first join had waited at a gateway that was cut off. The session gave up,
   the next one entered, and 0.1 s later the cut healed. The old join then reached the log, and the new session got `End::Replaced` for good.
   Reading `joining.rs` suggested it, and a split of 14 s showed it once among 144 phones. Now a session takes another's seat only by asking again.
   A scripted case with `moorline room` failed before that change, and passes after it.
3. **A rolling restart made sessions back off.** A drain sends a session to the next address in its list, which is the next to be stopped. Each of those
   connections lasts under 10 s, which doubled the wait: 0.01 s away at the first gateway, and 2.8 s at the fifth.
4. **Each further dead address in a session's list costs 2 s**, the dial's timeout. See the delays below.
5. **A gateway with no `--id` that is restored twice from one backup exits**, and says that a running gateway has its number. None does.
   Its claim names the disk's first ID, which the first restore has replaced.
6. **A game server's `Room` that was dropped with a full inbox kept its task for ever**, with about 3 MiB. Its driver never waited for the member's deadline. It does now.
   Reading `local.rs` suggested it. Of 20 such rooms, 20 tasks were alive 6 s later.

Three smaller things are by design, but may surprise:

- When all gateways stop beside a dead one, they take the whole 25 s of their deadline, even with no phone left.
- A lone gateway's drain closes sessions after a second and refuses their dials, so they have no rooms for as long as any raw stream holds the process.
  Of 240 phones' messages, 216 had an unknown fate, nearly all said in the 0.3 s around that close.
- Without `--id`, a wiped disk gives a new number, so stock phones of the old one wait for their idle timeout.

## Promises

| promise | verdict |
|---|---|
| Members hear one order, each message once, with the right bytes and name, or get `Gap` | Held |
| Each message has one fate. Nobody hears an expired one, and all who stay hear a confirmed one | Held |
| No gap and no unknown fate through two kills, a zone, pauses, cuts, moves, take-overs and a tunnel of 45 s | Held. A budget of 32 MiB gave 15 explicit gaps, as the manual allows |
| `close` is `Ok` only if no fate is unknown | Held |
| Presence alternates, and only present players speak | Held |
| Only a second device replaces a player | **Broken** (2) |
| A lost log is told, by `Gap` or code 3, and is never continued | Held, after a lone restart, a stop of all, `remove` and `recover` |
| Raw groups: a gapless run or code 3, and a FIN is a receipt | Held |
| A raw member hears nothing that was confirmed before its join | Held. The cluster with a list broke it |
| An acknowledged raw message is lost only with its own gateway | Held: 51 were, all with a killed gateway |
| No raw member is reset by a fault elsewhere | Held for kills, a zone, pauses, cuts and deploys. A split of three from three for 14 s reset members on both sides |
| An empty or old disk catches up, and founds nothing | Held, but see 5 |
| A clean stop of some or all exits with 0, also beside a dead gateway or while cut off | Held |
| The cluster is back after a power cut with a majority, with no operator | **Broken** (1) |
| 99% of a dead gateway's phones are back in 1.5 s | Held for one dead address. **Missed** for two (4), and in a cut |

## Runs

36 runs had 2.4 million messages of sessions, heard 10.7 million times, and 1.9 million of raw groups, heard 4.9 million times.
Most had five or six gateways in three zones, and 96 to 360 phones of each kind. They were built before the fixes of the finds above.

The machine had about three runnable threads for each core throughout, and some calm runs had a p99 of 100 ms. **So these delays are only upper bounds.**
Each is one run.

| fault | others' raw rooms waited, s | 99% of its sessions were back, s |
|---|---|---|
| Kill of a follower | 0.46 | 0.6, or 2.6 if a shared address led to it first |
| Kill of Raft's leader | 0.78 | 0.7 |
| The leader and its neighbour in the sessions' list | 0.90 | 2.7, or 4.6 by the shared address |
| A zone, with the leader | 0.84 | 0.8 |
| Pause of 5 s, and its return | 0.47 | 0.7 |
| The leader cut off for 5 s | 0.76 | 2.0 |
| One link cut for 14 s | 0.41 | |
| 30% loss on one gateway's links for 12 s | 0.95 | |
| The leader wiped, and restarted at once | 0.93 | |
| Rolling restart | 0.15 | See 3 |
| Clean stop of half | 0.45 | |

The rest were a pause of 15 s, a pause of all, the power cut, `remove`, `recover`, stops, a lone gateway's take-overs, drain and kill, clusters of two and three,
and eight runs of random faults. Those also drew one-way cuts, loss and old disks, and one did not wait for copies between its faults.

Four later runs added these:

- Six gateways on one core with 2,800 phones, and a kill. Rooms waited up to 6 s and dials were refused, but no member of a living gateway was reset, and nothing confirmed was lost.
- A second split, in which the raw checker called one acknowledged message lost. Its sender got a stop 1.06 ms after the ACK, and the checker takes only 1 ms for one packet.
  So it is probably no loss, but no packet trace shows that.
- A copy of a running gateway's disk, which exited and disturbed nobody, and more random faults.

Scripts with no load also passed: stops one at a time, disks that swap addresses, a keyring's roll, and the removal of a paused gateway.

## Method

`testbed/resume` has the sessions' recorder, the faults and the checker, which sees only what applications said and heard. It caught 16 of 16 planted lies, in each of two records.
Raw groups were recorded at the same time by the quinn phones and the checker that judged the cluster with a list, which caught 11 of 11. Those two are not in the repository.

That checker takes a phone's gateway from its first dial. So in two runs with roaming phones it blamed 15 lost connections on living gateways.
Those that were traced had been at a killed gateway's address shortly before the kill, which can move a connection there.
In random runs nearly every gateway is struck at some time, so those say little about needless resets.

**Not judged:** about 8,700 raw messages that nobody heard, since no member was sure to be listening. Capacity, 20,000 phones, and any delay under 100 ms.
Requests, refusals, kicks, game servers, browsers and `moorline room`. Forged control messages, and disks that lose unsynced writes.

## After the fixes

16 more runs on df18cdbc had 755,000 messages of sessions and 603,000 of raw groups. None that was confirmed was lost, repeated or reordered, but where a whole log was lost and its members were told.
Finds 2, 3, 5 and 6 are fixed: a rolling restart's worst delay fell from 3.0 s to 0.26. Finds 1 and 4 are unchanged.
On three shared cores, others' raw rooms waited 0.40 s after a kill, 0.61 s after the leader's, 0.67 s after two, 0.64 s after a zone, and 0.23 s in a rolling restart. Each is one run.

**One new find is open.** Without `--id`, a wiped gateway comes back under a new number, and its dead disk keeps its vote for 5 s, while `/readyz` is 200 and `shards_short` is 0.
So three voters that were killed and wiped in turn, each 0.5 s after the last was ready, left no majority, and 0 of 12 rooms worked. With `--id`, or 6 s apart, it passes.
`testbed/resume/faults.py ... mixed --rough --seconds 90 --phones 72 --seed 41 --no-ids` found it. There, five gateways had also not exited 60 s after SIGTERM, which is not traced.
A cure to try: give a silent voter's vote away at once whenever a gateway that is heard could take it.

One acknowledged raw message was flagged as lost. Its sender had a stop 1.06 ms after the ACK, where the checker allows 1 ms. It is probably no loss, but there is no trace of the packets.
