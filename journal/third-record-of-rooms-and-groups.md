# The third record: games' rules under faults, and raw groups again

A model that had written none of the code asked two questions. Do rooms that resume keep the promises that [the first record](first-record-of-shards.md) left unjudged?
And do raw groups keep theirs, after the fixes for [the second](second-record-of-raw-groups.md)?

**It passed at 42b503db, with the known issues of 7b955b51.** One needless reset is left that 0.2.1 does not have (find 1). The record passes only because that was
then listed as a known issue. It was not cured, and no test is expected to fail for it.

## Promises

| promise | verdict |
|---|---|
| Players and game servers hear one order, each message once, or get a gap | Held |
| Each message has one true fate, and `close` counts the unknown ones | Held |
| Nobody hears a refused message, and all hear one form of a rewritten one, also where gateways judge it differently | Held |
| A request keeps its ID, and gets its own answer | Held |
| After a kick or a close returns, the player hears and says nothing more | Held, except across the loss of a whole log (6) |
| All members agree on who is present | Held, except in one kind of gap (6) |
| A late joiner hears the last 10 s, or all after its snapshot, and nothing that it has no right to | Broken (2, 5), and then fixed. It is less while memory is short, as the manual says |
| A game server resumes as a phone does, and its successor joins from its position | Broken (4), and then fixed |
| A raw member hears a gapless run or gets an error, and a FIN is a receipt | Held |
| Publishers wait for a steady reader on another gateway, and not for a dead or stalled one | Held |
| A move resets nobody | Broken (3), and then fixed within the limits that the known issues give |
| A paused gateway's raw members only wait | **Broken** while memory is short (1) |

## Finds, worst first

1. **Open: a pause gives code 3 while copies are short of memory.** With budgets of 6 MiB, three pauses of 8 s reset 22 of the paused gateways' members.
   With 32 MiB or the default none was reset, and none on 0.2.1 with 6 MiB and the same seed. A copy that is short of memory keeps a silent gateway's feed for as little as 2 s.
2. **A late joiner was refused the history in silence.** One player joined a room of 3.6 MB five times from its oldest message. It heard 60, 60, 60, 0 and 0 messages, with no gap,
   since its allowance of replays was used up. The last two now have a gap.
3. **The first fix for moves under memory pressure held only in quiet rooms.** With bursts of 50 KB, members got code 3 in two runs of two, once within 44 moves. 0.2.1 had none in 3,267 moves.
   After the second fix there was none in two runs, of 580 moves together.
4. **A game server got a needless gap after its gateway was cut off.** Two cuts of 6 s gave 18 gaps, and a cut of 25 s in quiet rooms gave 3. Pauses of 6 s gave none.
   It joined again ten times a second, and every join was charged a replay at the heal. The same runs now have none.
5. **`position` was past a gap before the gap's event was taken**, so a snapshot could hide it. That is fixed.
6. Three small things. A kick that comes between the loss of a log and the player's return finds no seat, so only `admit` keeps that player out.
   A gap lists no players if the seat had ended meanwhile. A gap that covers a refusal makes earlier messages unknown, which at first only the protocol's page said.

The first fix for back-pressure still reset the listener of 3,000 phones that speak and close. With the second it heard everything, in five runs of five.

## Runs

**Rooms.** 21 records had up to 120 players in 30 rooms, most on six gateways in three zones, and each gateway's process had game servers. Applications said 808,000 messages,
which were heard 6.4 million times. There were 85,000 requests, 7,500 kicks and 5,500 late joiners. Players had tunnels, second devices, long and brief messages, and stopped reading.
The faults were kills of one, two, a zone and all; pauses; cuts; loss; moves; stops; wiped disks; and take-overs of a lone gateway. Three of the records are of the final code.

**Raw groups.** Nine records with the fixes had 10,000 connections, 62 faults and 10,000 changes of gateway. Phones said 225,000 messages, which were heard 1.5 million times.
Four are of the final code: three of pauses, and one of kills and stops. Five are of a build that had the same fixes to the log, and lacked later ones to closes, dials and the control traffic.
The second record's four failing scenes hold on the final code. Three of them had first been seen to fail with the same tools, and the fourth was already fixed.

In ten floods on the earlier build, a game server sent 64 MiB past a member that read 3 MB/s. A gateway was killed, paused, cut off or stopped, or that member stalled.
The member that was judged got everything, and 40 quiet rooms waited 0.6 s at most. The flood that was meant to move its member moved nobody.

## Method, and what went wrong with it

The rooms' recorder and checker were new. The checker compares every member's events by their positions, and the times of calls with what followed them.
The router, the raw recorder and its checker were earlier testers'. None of these is in the repository. All builds were debug builds, beside two to six runnable threads a core.

- **The checker missed one of 21 planted lies at first**: a game server's post that nobody heard. It had owed deliveries only to members that left by themselves.
  That rule was made stricter, the lie was moved past the first seconds of the run, and it was caught.
- **It was loosened four times after it had flagged runs**: for the recorder's own note after a room's end; for a close that needs no LEAVE; for the empty list in find 6; and for
  the fix of find 5, after which `Entered` has the position before a gap and the players after it.
- Its other flags were read by hand. They came from runs that lost every log, and from budgets of 8 and 16 MiB. One close gave up after its 10 s, on a lossy path after a tunnel. That is untraced.
- The raw checker flagged one hang, of 15 s. The phone's packets had turned to a gateway that was killed 130 ms later, and its source counted a move then. We take it for the known loss of a move's target.
- It also flagged drained phones in three runs that stopped every gateway within reach, which its rules do not foresee. Those were on a build before the last fixes, and only samples were read.

**Not judged:** 9,000 raw messages that no member was sure to be listening for. The time at which a player counts as gone. Delays, capacity, browsers, raw streams beside rooms,
links with seconds of delay, and anything that changed after 42b503db.
