# The last record of sessions

A model that had written none of the code recorded `moorline room` players through faults and under load, with [a recorder and a judge of its own](../testbed/terminals/README.md).
Earlier records had not judged whether a gap was needed, when a player counts as gone, the program's exit code, or 20,000 phones.

**On the final code, a0a84d3e, nothing was missed in silence, repeated or misordered.** Three of its 25 runs fail by gaps that were told, which are finds 2 and 3.

## Promises

| Promise | Verdict |
|---|---|
| All hear one order, each message once, whole and under its sender's name, or are told of a gap | Held |
| Nobody hears a line that was not sent. A confirmed one is heard. A fate is unknown only if a log was lost. | Held |
| A late joiner hears the last 10 s, unless memory is short | Held |
| A killed player stays present for its 30 s of grace, and is gone within 75 s. Nobody else goes unasked. A newcomer is told who is there. | Held |
| `moorline room` exits with 0 only if all was confirmed and nothing missed | Broken (1), and then fixed |
| Two kills, pauses, deploys, take-overs and one gateway's cut cost no gap | Held, unless memory is short (4), or a pause outlasts a busy room's history (3) |
| A gateway that is cut off sends its sessions elsewhere | Broken if it was not cut off alone (2), and then mostly fixed |
| Without a majority a room only waits | **Broken** in busy rooms (3) |

## Finds

1. **`moorline room` exited with 0 after it had missed 100 of 100 lines.** Its gateway was paused, so its leave had no answer, and a second SIGTERM ended it. It took that abort for a leave. Reading `room.rs` suggested it. On the final code the same scene exits with 1.
2. **Gateways that were cut off together kept their sessions.** A gateway counted as cut off only if it heard no sibling at all. So a session in a zone that was cut off waited 6 s for its room to count as stalled,
   5 s for its next join, and 10 s more if it then dialled the same zone. In cuts of 20 s, a player was at most 1.8 s behind its room if one gateway was cut off, and 16 s if two were.
   A split of three from three for 14 s gave 43 gaps among 600 phones in loud rooms. Most of those rooms had gone on for their other members.
   A gateway [now sends phones away](zones-that-are-cut-off.md) once their shard is silent and it hears no majority. With that, a zone's cut left a player 4.1 s behind,
   and **the split still fails, with 9 gaps**, which were not traced. **The cure probably has a price**, seen in one run. In repeated losses of the majority, some 3 s apart, some phones stayed away through the healthy spells,
   as they would if each close had lengthened their wait. The load's longest wait was 67 s, where earlier builds had 16 and 17 s.
3. **Open: history ages while a room stands still.** Four of six gateways were dead for 14 s. When they came back, the room's backlog was logged at once and passed 256 KiB, so all that was over 10 s old went,
   before players that lacked the last entries had resumed. That cause was read, and not traced. Two of 196 had a gap, in rooms of 50 KB/s. Two more runs had none, and that of the final code had six such gaps.
   A player that waits over 10 s for any other cause meets the same limit: one had a gap after its gateway's pause of 13 s, and one after three gateways were dead for 9 s. Pauses of all gateways for 14 s gave none.
4. **Small budgets cost gaps**, as the rooms' limits say. All were told. The table has the gaps among the load's 2,000 sessions, and the most that a gateway held. Each figure is of one run, and the faults differ from run to run.

   | Scene | Budget, MiB | At 0acfb261 | With [feeds that yield](memory-of-the-logs.md), at 5215ba77 | Final |
   |---|---|---|---|---|
   | Two kills | 32 | 27, and 16.6 MiB | 14, and 12.7 | 20, and 12.0 |
   | Rolling deploy | 32 | 3, and 19.9 | 0, and 13.7 | 0, and 13.7 |
   | Pauses | 12 | 963, and 10.8 | 491, and 7.8 | 1,168, and 7.7 |
   | Two kills | 6 | 1,850, and 8.2 | 439, and 5.7 | 831, and 5.8 |
   | Rolling deploy | 6 | 1, and 7.7 | 2, and 5.1 | 8, and 5.3 |

## Runs

Each scene lasted 60 or 90 s, with up to 72 players at a time in 18 rooms, on six gateways in three zones or on a lone one. Beside them `moorline phones` played `harbor.toml` with 4,000 phones, or 2,000 on a lone gateway.
Half of those were raw members and half sessions. Three to five scenes shared 7 or 12 cores. 19 scenes were played at 0acfb261, 19 at 5215ba77 and 19 on the final code.

The scenes were two kills at once, pauses, a pause of all, rolling deploys, a kill during a stop, four of six dead, and cuts of one gateway and of a zone. Others killed all three copies of a log, also while a fourth gateway was away,
or all gateways. The rest were random faults, a lone gateway's take-overs and kills, and the five on small budgets.

On the final code 5,111 processes said 541,000 lines, which were heard 1.6 million times. They were told of 1,265 gaps for lost logs and 90 for history, and saw a killed player go 945 times.
The load had no stall, hang or unexpected end, and had gaps only with lost logs or small budgets. `majority` and `log` failed, as `pause` and `cut-zone` had at 5215ba77.

### 20,000 phones

`testbed/resume/faults.py` ran on 7 cores, which its recorder shared with the gateways. Its phones each try to say 12 messages a second. That is about the limit with 4,000 of them, so **20,000 are an overload, and say nothing of delays**.

| Phones | Fault | Code | Heard | Delay at p50 | Gaps | Closes that gave up |
|---|---|---|---|---|---|---|
| 20,000 | Two kills, while over half still dial | Final | 2.6 million | 2.0 s | 0 | 6 |
| 20,000 | Random kills, stops, pauses and cuts, for 70 s | Final | 6.6 million | 2.1 s | 0 | 56 |
| 4,000 | Two kills | Final | 4.9 million | 52 ms | 0 | 0 |
| 4,000 | Take-overs of a lone gateway | Final | 5.3 million | 0.5 s | 0 | 0 |
| 4,000 | No phones for 45 s | Final | 4.2 million | 0.3 s | 0 | 1,483 |
| 20,000 | No phones for 45 s | 0acfb261 | 3.5 million | 47 s | **628** | 10,021 |
| 20,000 | Take-overs of a lone gateway | 0acfb261, 5215ba77 | 1.4 and 2.4 million | 36 and 33 s | **2,149 and 3,291** | 8,531 and 7,853 |
| 20,000 | None, on a lone gateway | 5215ba77 | 3.9 million | 12 s | **6,848** | 4,488 |

No run had a silent loss, a repeat or a second order. Fates were unknown only where a phone had aborted or its close had given up.
**So 20,000 phones are not shown to pass an outage or a take-over without a gap.** With a lone gateway the recorder has one worker for all of its phones, and fails with no fault too. We did not find out which end was the slower.

## The judge

It caught 14 of 14 planted lies. It was changed once after it had flagged a run, which was find 3: it had weighed only the lines that a player was owed, and the manual's 256 KiB are those of the room.
It now weighs the room, and also fails any gap of a player that never slept, unless a log was lost or memory was short. So that run still fails, by two gaps where it had one.
It gives a gap the age 0 if all that it skipped came after the player had asked to leave. The two such gaps that we traced followed silences of 11 and 12 s.
Once a gateway has held a fifth of its budget, it takes any told gap for needed.

**Not judged:** refusals, brief messages, requests, second devices, game servers and browsers, which [the third record](third-record-of-rooms-and-groups.md) had. Presence after a player's first gap, since the program prints no new list.
Links with delay, and delays under a second or so.
A second reader found two of its excuses wide: any earlier nap, and one sample above a fifth of the budget, excuse all later told gaps. A silent gap still fails.
