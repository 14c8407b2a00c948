# The cluster, checked from outside

## The problem

Groups, moves and evacuation had been judged by their own simulator, and on real processes only under kills and replacements.
`moorline phones` checks each sender's sequence. It cannot see two orders, or a confirmed message that nobody got.

## The check

[The outside check of 0.2.0](outside-check-of-0.2.0.md) has since added devices, a real store and rules.

`testbed/cluster/faults.py` puts five gateways of two workers behind the kernel's ECMP, with `moorline gateway --cluster` or a server on
the handles that awaits a store for each message. About 850 phones, a fifth of them WebTransport sessions, talk, change address, leave by FIN, close
right after a burst, read slowly or flood. They record each message with its times, and the judge reads only that and the list of faults.

| promise | rule |
|---|---|
| A message is whole, and its sender does not get it | content |
| No duplicate, and each sender's order. Echoes and ticks survive moves | sequence |
| One order on all gateways | one order: two members that got a message got the same next one, but for their own |
| A gapless run. The greeting. What an answering FIN confirmed reaches every member. No two logs | gap: a member is owed all that was sent after its greeting, and was confirmed or heard by anyone before its FIN, or before a message that it got was sent |
| A closed connection's messages are delivered, in an evacuation too | last words |
| An evacuation, a short pause, loss and a keyring step end nothing. Code 3 only within 7 s of a worse fault, and code 1 only with 256 KiB owed | stream ended, connection ended |
| No reset for a live connection | false reset: only a phone that has got nothing since a kill may have one |
| Never a stall | stall: every stream gets its FIN, 45 s after the end at the latest |
| SIGTERM exits with 0, and nothing leaks | the harness, from exit codes and metrics |

`--plant-lies` shows that each rule can fail. The judge cannot know a phone's gateway, so a false reset in the second after a kill
would pass. So would a needless code 3 beside a real fault.

## Wrong guesses

- Prompt readers in flooded rooms fell 20 s behind after a pause, and got code 1. The cause was the recorder: its two workers were starved, and slowed
  their heavy connections as any worker does. Its own timers were 500 ms late too. It now states an allowance.
- A close after code 3 can say "not delivered". That is right: the gateway stopped that stream with bytes in flight.

## What it found

[Evacuation and tasks](bugs/evacuation-leaves-tasks.md), [a false confirmation](bugs/confirmed-for-another.md) and [rooms lost under overload](bugs/overload-loses-rooms.md).
`moorline phones` also excused code 3 after a pause of any length. It now excuses none after 600 ms or less. With `--expect-outages` it still excuses all.

## The last run

After those fixes, on a machine with a load of about 130 on 32 cores, all 11 scenarios broke no rule on either server. Each had 0.5 to 2.1 million
deliveries. So did evacuations with a hall of 5,000.

| what | result |
|---|---|
| From a killed home's last message to the room's next greeting | 1.4 s at the median, and 1.9 s at most |
| The same, when the kill comes amid an evacuation | **Up to 2.5 s, which misses the 2 s.** Not traced. The gateway that was leaving stayed for its whole 25 s. |
| A gateway leaves while it is cut from one sibling | 3 to 8 of 107 rooms gave code 3 until the cut healed. |
| All gateways leave at once | Every phone is drained, and all exit with 0, after refusing dials for their whole 25 s. |
| Memory for a member, over a local room's, from one run of `moorline fleet` each | 1.0 KB in a quiet room of 6, with 8,000 phones. About 17 KB at 10 messages a second each, with only 1,200. |

Two earlier saturated runs had each left 2 tick streams stalled, and that was **not reproduced**. Four runs of quinn phones on two saturated gateways, with
9,000 and 16,000 phones, stalled nothing. One run before links used CUBIC, whose phones were starved too, stalled streams of every kind. No tick of this check skipped a
record or missed its FIN on a live connection.
