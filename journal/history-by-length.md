# Which history yields, and when it ages

## The problem

At Harbor's size three gateways each copy about 18 MB of history a second, nearly all of it from matches. History had a quarter of the budget, and
yielded by one age for all rooms. So every room kept 11 to 18 s, also a chat whose two minutes take 3 KB, and each kill gave 34 to 214 gaps.
History also aged by the clock while nobody could ask for it: in a lost majority, in a pause, and in the 10 s before a dead gateway's turns end.

## What yields

| Option | Outcome |
|---|---|
| Exempt small rooms from the age, and raise the recent part from 5 to 14 s | A tester's patch. No gap at scale, with 30% more held. It can pass half of the budget, where the transport slows uploads. |
| One factor on both limits of length, within the quarter | The review's. Not built, by arithmetic: Harbor's matches take 140 MB for their 10 s, its 9,000 card games 165 MB for two minutes, and chats and seats 50. In 268 MB the card games would keep under a minute. A factor also never bites on a limit of `usize::MAX`. |
| **A length that falls from the longest history, within three eighths** | Chosen. It yields as all else grows, so that both stay under seven sixteenths. Before, it fell from a quarter to a sixteenth at once. |

A room's oldest chunk goes while the room is longer than the ration for that chunk's age:

| Age | Ration | Falls while the logs hold more than |
|---|---|---|
| Over `time_min` | `old_len`, but 8 KiB until the last row falls below 16 times that | Three eighths of the budget |
| Over 5 s | 16 × `old_len` | The same |
| Younger | `recent_len` | Half of what all else leaves |

The age fell by a quarter at each tick, and a change shows only two ticks later. What is cut cannot come back, so the low point of that sawtooth was what rooms kept.
The length falls only by the share by which the budget is passed.

## When it ages

| Option | Outcome |
|---|---|
| Keep what each seat lacks | The ledger does not know seats' positions, and reporting them would be a command for each delivery. |
| Count ages up to a seat's detach | Too late by itself. A dead gateway's turns end after 10 s of silence, just when their places are gone. So a silent gateway's seats count as away too. |
| Keep everything for 30 s after a stall | That is 540 MB at Harbor's size, after any stall. Not built. |
| **Take each stall's length off the age of what came before it** | Chosen. It costs no memory, since nothing is added in a stall. |

A follower cannot tell a paused leader from an idle one. But gateways probe each shard in which they have seats every 2 s, so 4.5 s with no entry is a stall for every room that has players.

## At Harbor's size

Three gateways of 4 workers had 50,000 sessions each, on one 32-core machine, and one was killed after 65 s. Each build ran three times. The later one also has the round's other early fixes.

| | 0.3.0 | With this |
|---|---|---|
| Gaps | 485, 94, 311 | 0, 0, 0 |
| A quiet room's oldest replay | 10 to 22 s | All that was said, which was 63 s before the kill and 77 s after it |
| Held before the kill | 281 MiB | 415 to 418 MiB, and at most 447 |
| The largest process | 868 to 874 MiB | 1,088 to 1,102 MiB |
| p99 of the whole run | 307, 110, 123 ms | 299, 106, 112 ms |

The full two minutes were tried only at a 64th of that size, in virtual time.

## The cost

- The logs may take 384 MiB of the default budget, where they took 256. A recruit copies that much more.
- A loud room keeps up to 40 s, where it kept 10, while one of its players is in its grace. That is also so if the player never returns.
- A seat takes 32 bytes more.

## What it does not do

A phone whose connection lives on in a tunnel is not known to be away. If that connection then times out, a loud room has long dropped its place, and it gets a gap.
So does a phone that reads more slowly than its room speaks. Waiting for either would let one player stop a room.
