# A hundred gateways, and real machines

## Questions for separate machines

One machine cannot answer these. Six gateways, two in each of three zones, are the fewest that can lose a zone or any two. A seventh machine has the phones.

1. Does Raft's state survive a power loss that drops unsynced writes, and a slow or a full disk? A killed process leaves its writes in the page cache.
2. Do the times for fail-over hold, with nobody wrongly taken for dead, when gateways have their own cores and zones are 2 ms apart?

The runs on one machine then left a third, which needs a hundred machines. A hundred processes on 12 cores are nearly idle or else starved.

3. With cores of their own and a real load, what does a publication cost at 4, 16, 40 and 100 gateways, and does the loss of a zone still take under a second?

## What grew faster than the job

A hundred idle gateways had not been ready within 2 minutes, at a load average of up to 340. We suspected the beats, and Raft's messages waiting behind them. With 12 cores to themselves the same code was ready in 2.7 s,
so that was only starvation. Beats go to five voters, and so cost each gateway the same at any size.

A power cut showed the real fault. The leader admitted one process in each version. Each version is news for every gateway, has the whole roster, and makes each write its disk, so a start cost the cube of the size.

| 100 gateways on 12 cores, 2,048 shards, runs in turn | all ready after the kill, s |
|---|---|
| One admission in each version | 15.5, then over 30 and 24.5 |
| **All that wait in one**, and a long question is repeated later | 7.9, 7.3, 9.6 |
| The same with 400 shards, later and on a quieter machine | Rooms were back in 3.4 |

The two changes of the second row were not timed apart. The restart itself takes 1 s of each figure.

Not built: serving Raft ahead of beats, and beats that slow down as the cluster grows. A leader of 100 takes 9% of a core, so neither is needed there. That grows by 0.06% for each gateway.

## On one machine

`testbed/resume/scale.py`, with a `quick` build, one worker for each gateway, three zones and 400 recorded sessions. All shared 12 cores (6 for the two smallest) of a busy machine. Each cell is one run.
The shards were 64, 64, 160 and 400. *Others* are messages between phones whose gateways were not killed.

| gateways | 4 | 16 | 40 | 100 |
|---|---|---|---|---|
| Idle, % of a core: leader, voter, other (`idle.py`, 64 shards) | 3.2, 2.5, 1.9 | 3.8, 2.9, 1.6 | 5.5, 4.3, 1.5 | 9.2, 7.5, 1.6 |
| A killed follower is out, all shards have three copies, and the others' worst wait, s | 0.39, 0.42, **1.63** | 0.35, 0.38, 0.34 | 0.37, 0.41, 0.37 | 0.41, 0.57, 0.39 |
| The leader | 0.56, 0.58, 0.57 | 0.50, 0.54, 0.51 | 0.50, 0.54, 0.49 | 0.57, 0.79, 0.49 |
| The leader's zone | | 0.52, 0.64, 0.61 | 0.49, 0.57, 0.52 | 0.62, 0.88, 0.86 |
| A publication at 4,500 a second in all: workers' µs, and datagrams with the phones' | 244, 6.6 | 673, 12.4 | 1,047, 15.5 | 1,495, 18.1 |

- **The 1.63 s is not traced.** Twenty more kills among four gave 0.47 s at most. The killed gateway's own sessions take just that long, but we found no way for the script to mistake one for another's.
- **The last row misled us.** The load is fixed, so each of 100 gateways wakes with cold caches for one datagram. [With a load for each](#a-hundred-machines), the cost grows by a quarter.
- When one gateway was killed every 7 s, its sessions waited up to 13 s from the fifth time on. We take that for their back-off, which only a lasting connection ends.
- With 2,048 shards, the others waited 0.74, 0.70 and 1.10 s among 100.

| scene, 100 gateways and 2,048 shards | outcome |
|---|---|
| Down to 3 by halves and up again, with 3,000 Harbor phones | Down in 15 s and up in 11 s. The steps of 50 starved the 12 cores, and the worst message took 3.4 s. Before admissions were joined, and with 10,000 quiet phones, five sound gateways were called silent. Now none was. |
| All restarted in turn, with 100 recorded sessions | 147 s. p99 was 22 ms and the worst 98. |
| A hall of 20,000 | p50 121 ms and p99 674, with the cores full |
| The power is cut under 100,000 quiet phones | All gateways were ready after 14 s, and held 100,000 connections again after 39 s, with no dial timed out. A quiet phone learns of it only when it next sends, so this was a slow storm. |

Every record kept the rooms' promises, with gaps only after a power cut. `moorline phones` found nothing wrong or stalled, but for those gaps in one run, and called its runs invalid for its own lag.

## Seven machines

Six virtual machines of 4 vCPUs had a gateway of 2 workers each, and one of 8 had the phones: 9,000 Harbor sessions and 120 recorded ones. User-space tunnels joined them, and the least round trip was 3 ms, not the 2 that we wanted.
The calm p99 was 94 ms, and the worst 155 to 185, so the waits below include about that much of the network's.

| fault | the others' worst wait, s | aim |
|---|---|---|
| A follower is killed | 0.79, **1.55** | 0.6 |
| Raft's leader is killed | 0.77, 0.90, 0.78, 0.98 | 1 |
| A zone, with up to 0.3 s between its two kills | 0.91, 0.64, 0.75 | 1 |
| A pause | 0.52, 0.68, 0.43, and the leader's 0.89 | |
| Its end | 0.22, 0.07, 0.10 | No wait |

A follower was out 0.45 and 0.41 s after its kill, and a leader after 0.51 to 0.68 s. **Nobody was wrongly called silent.** The 1.55 s is not traced, and may be the same as above.

Two mistakes were ours. In the first run the script never ended two pauses, and `moorline phones` counted 102 stalled streams at its end. The pauses were played again, with none.
That second record began while the rooms still had the first one's history, so the checker rejects what its 440 members with `Start::Oldest` heard. It found nothing else, and the first record was clean.

### Disks

`testbed/machines/durable.py` keeps the group writing, by admissions and removals, and fails if one is undone or a version has two contents. All six machines lost power together, which dropped their unsynced writes, and started a second later.

| disks | power cuts | changes | outcome |
|---|---|---|---|
| Syncs of 1.5 ms, and then of 60 to 80 | 4, and 2 | 472 | Nothing undone. A leader was back after 2.3 s, and 3.3 to 3.6 s. |
| Slow, and then full but for 64 kB | 2 | 353 | Nothing undone. No write failed, since redb had free pages. |
| Full from the start. Later, syncs of about 0.4 s and a killed leader | 1 in each of two runs | 85, 71 | Every voter logged the failure and stopped voting. They elected again after space was freed and they were restarted. The leader was out after 5.3 and 6.1 s. |
| **`fsync` stubbed out**, to test the test | 1 in each of two runs | 60 each | It failed, as it must: numbers were given twice. |

The first run with full disks reported its last two changes undone, and no leader. Its last read had waited 5 s for the dead gateway while the writers went on. The witness now reads after them, and the same faults passed.

## A hundred machines

Each had 4 vCPUs, a gateway of one worker, and 4,000 Harbor phones on loopback (`testbed/machines/share.py`), so a room's members were on one gateway and **the fan-out to others is missing**. Each column is one run of 20 s.
The hosts took 0.2 to 0.5 of a vCPU from the median machine, and up to 2.7 from the worst. Most generators called their runs invalid. So the costs can be trusted, and the delays only as an upper bound.

| gateways | 4 | 16 | 40 | 100 | 100, of which 34 are killed |
|---|---|---|---|---|---|
| Publications a second | 15,000 | 60,000 | 151,000 | 377,000 | 249,000 |
| All of the workers' time for each, µs | 108 | 126 | 132 | 137 | 143 |
| Datagrams between gateways for each, and their bytes | 1.0, 449 | 2.4, 561 | 3.0, 578 | 3.3, 596 | 3.4, 737 |
| The median machine's rooms: p50, p99 and worst, ms | 13, 107, 220 | 11, 144, 566 | 16, 79, 204 | 25, 215, 1,060 | 22, 492, 1,253 |
| Its echoes' p99, ms | 4 | 6 | 9 | 15 | 12 |

The hundred formed in 0.2 and 1.7 s. The killed zone had Raft's leader, and all 34 were out 0.47 s later. Nobody else was called silent, no stream was reset, and nothing was wrong or stalled.

**Rooms are as slow as the slowest machines.** A message waits for three copies anywhere in the cluster, so a few slow machines of 100 are in every gateway's p99, though not in its echoes'. We infer that from those two rows, and did not trace it. A copy is benched only when it is 250 ms late.

## A rolling restart

Six gateways at 69% of their cores, with 30,000 Harbor phones behind a consistent hash, in a valid run: p99 was 25 ms and the worst 359. Four with 6,000 phones had 46 ms at worst, and four at 95% had 1,136.
**The aim of 50 ms is missed.** At 69%, each stop makes one second with a worst of 140 to 360 ms, as it begins. The other seconds, with all the moves and forwarding, stay under 55 ms, but for one.

A profile of that second shows the leaver's zone mate at 100% for 0.2 s. It gets all of the leaver's copies, as fast as it can read them, and its phones wait meanwhile.

The planner allows a gateway 64 recruits at once. That was one in 32 of 2,048 shards, and **limits nothing at 64 shards**, in an overload either. We tried one in 32 again, and reverted it:

| in turn, on a busy machine, all invalid | worst, ms |
|---|---|
| All at once | 990, 456 |
| Two at once | 682, 796, 264 |

That shows nothing, and with 2,048 shards the same seconds had 200 to 600 ms too. It also ends the panic of `known_issue_saturated_links_make_long_waits` at its seed.

The log's simulation, which has 4 to 19 shards, showed little more:

| Others' waits, median and worst, in ms | `overload`, 10 seeds | `rolling`, 5 | `stalls`, 5 | `zone`, 10 |
|---|---|---|---|---|
| 64 at once, or no limit | 2,501 and 3,144 | 13 and 14 | 866 and 2,218 | 346 and 663 |
| One shard in 8 | 2,531 and 2,838 | 14 and 16 | 866 and 2,218 | 346 and 663 |
| One in 32 | 2,564 and 2,838 | 14 and 16 | 890 and 2,218 | 346 and 663 |

We deleted the limit (1d41cc83), and put it back. A second reader saw that it still binds the large clusters that have more shards, whose overloads those seeds do not play.
The next step is to pace by bytes the snapshots of shards that have three copies.

**The simulator shows the same cause, with no phone and no move.** Six gateways of one worker have 2,000 rooms, and one evacuates. The others post to rooms every 5 ms. These are single runs, with a gateway's costs for packets and bytes, and none for restoring a room.

| logs on each gateway | zones | work takes | recruits on one gateway | a post's worst wait, ms |
|---|---|---|---|---|
| 23 MB | 3 | three times as long, as with a third of a core free | 32 | 120 |
| 23 MB | 3 | as long | 32 | 50 |
| 23 MB | 1 | three times as long | 7 | 45 |
| 1 MB | 3 | three times as long | not seen | under 5 |

The wait lasts only while snapshots flow, and follows the bytes that one gateway takes in. It is a copy of other shards too, whose entries share its links. So changes of leader and the plan cost nothing that shows.
No cure is small. Fewer recruits at once cost Raft commits for each wave, which slow disks would multiply. A window for snapshots needs a new frame, and must grow with the round trip. Neither was built.

## Left as it was

- **One stalled shard still holds up all of a gateway's moves.** A mover may next publish in any group, and must not pass what its source had accepted there. To hold it up only for that shard, the target would have to wait for the source's word, which [was rejected](moves-behind-a-barrier.md#the-options).
- **Moves are not noted in the restart hints**, so a restart beside a silent gateway [still holds its resets](limits-of-control.md#resets-after-a-restart-beside-a-silent-gateway).
- **`endpoint/` still imports `cluster/`**, for the public `EndpointSetup::cluster` and `Endpoint::cluster`.
