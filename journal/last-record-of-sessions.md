# The last record of sessions

A model that had written none of the code recorded `moorline room` players through faults and under load, with [a recorder and a judge of its own](../testbed/terminals/README.md).
Earlier records had not judged whether a gap was needed, when a player counts as gone, the program's exit code, or 20,000 phones.

## Promises

| Promise | Verdict |
|---|---|
| All hear one order, each message once, whole and under its sender's name, or are told of a gap | Held |
| Nobody hears a line that was not sent. A confirmed one is heard. A fate is unknown only if a log was lost. | Held |
| A late joiner hears the last 10 s, unless memory is short | Held |
| A killed player stays present for its 30 s of grace, and is gone within 75 s. Nobody else goes unasked. A newcomer is told who is there. | Held |
| `moorline room` exits with 0 only if all was confirmed and nothing missed | Broken (1), and then fixed |
| Two kills, pauses, deploys, take-overs and one gateway's cut cost no gap | Held, unless memory is short (4) |
| A gateway that is cut off sends its sessions elsewhere | Broken if it was not cut off alone (2), and then mostly fixed |
| Without a majority a room only waits | **Broken** in busy rooms (3) |

## Finds

1. **`moorline room` exited with 0 after it had missed 100 of 100 lines.** Its gateway was paused, so its leave had no answer, and a second SIGTERM ended it. It took that abort for a leave. Reading `room.rs` suggested it.
2. **Gateways that were cut off together kept their sessions.** A gateway counted as cut off only if it heard no sibling at all. So a session in a zone that was cut off waited 6 s for its room to count as stalled,
   5 s for its next join, and 10 s more if it then dialled the same zone. In cuts of 20 s, a player was at most 1.8 s behind its room if one gateway was cut off, and 16 s if two were.
   A split of three from three for 14 s gave 43 gaps among 600 phones in loud rooms. Most of those rooms had gone on for their other members.
   A gateway [now sends phones away](zones-that-are-cut-off.md) once their shard is silent and it hears no majority.
3. **Open: history ages while a room stands still.** Four of six gateways were dead for 14 s. When they came back, the room's backlog was logged at once and passed 256 KiB, so all that was over 10 s old went,
   before players that lacked the last entries had resumed. That cause was read, and not traced. Two of 196 had a gap, in rooms of 50 KB/s. Another run had none, nor had five pauses of all gateways for 14 s.
4. **Small budgets cost gaps**, as the rooms' limits say. All were told.

## The judge

It caught 14 of 14 planted lies. It was changed once after it had flagged a run, which was find 3: it had weighed only the lines that a player was owed, and the manual's 256 KiB are those of the room.
It now weighs the room, and also fails any gap of a player that never slept, unless a log was lost or memory was short. So that run still fails, by two gaps where it had one.
Once a gateway has held a fifth of its budget, it takes any told gap for needed.

**Not judged:** refusals, brief messages, requests, second devices, game servers and browsers, which [the third record](third-record-of-rooms-and-groups.md) had. Presence after a player's first gap, since the program prints no new list.
Links with delay, and delays under a second or so.
