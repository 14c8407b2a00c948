# The cluster, checked from outside

## The problem

Groups, moves and evacuation had been judged by their own simulator, and on real processes only under kills and replacements.
`moorline phones` checks each sender's sequence. It cannot see two orders, or a confirmed message that nobody got.

## The check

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
