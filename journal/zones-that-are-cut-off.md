# Zones that are cut off

[The last record](last-record-of-sessions.md#finds) found that gateways which are cut off together kept their sessions, since each still heard a sibling.
The rooms went on without those players for longer than the 10 s of history.

## The rule

A gateway cannot tell a zone's cut from the death of most voters, after which rooms with three live copies go on. So it judges each shard, by the evidence that code 3 already needs:
the shard is silent, and one of its copies has had no link for a second. If it has also heard no majority for 2 s, it sends that shard's phones away.
An election, or a death that leaves most voters, does not meet the last condition. An overload would have to meet all three.

- **It stops 8 s after the cut.** A phone that leaves later has little history left to reach. Each close doubles a phone's wait before its next dial, up to 8 s, which would only delay it when a majority returns.
- **A session with a room that still works keeps its connection.** Only its stalled room's stream is reset.
- **A game server's seat stays**, and a phone's is lost at most once a second. Each join waits for the log, and [is charged for its replay](sessions.md) at the heal.

## Options

All figures are from the simulator. In the cut, two of six gateways are parted from the rest for 20 s. In the other scene most voters of seven gateways are away, and one phone is in a working room and a stalled one.

| Option | Silence, if the next gateway is on the majority's side | If it is the second next | The working room's silence, with no majority |
|---|---|---|---|
| As it was | 9.2 to 9.3 s | 19.5 to 19.7 s, which is until the end | 0.4 s |
| Close the connection whenever a shard is given up | 3.3 to 3.5 s | 4.3 to 4.8 s | 6.4 s |
| **Close it only if no room of the session works** | Under 7 s, with two rooms for each phone | The same | Under 2 s |

The last row has its tests' limits. To count every gateway that hears no majority as cut off was not built: it would close the sessions of working rooms for as long as most voters are away.

**A wrong guess:** that a redial costs a working room only a round trip. The 6.4 s were probably the phone's growing wait between dials.

## What is left

- A phone that dials the zone after those 8 s has only its own patience: 5 s for the first gateway, and 10 s for the next.
- Each further gateway of the zone in a phone's list costs over a second, and the waits between dials grow. A list should mix the zones.
- [On real processes](last-record-of-sessions.md#finds) a split still gave 9 gaps where it had given 43, and repeated losses of the majority kept phones away for longer.
- History still ages while a room stands still. To stop its clock, a copy would have to tell a stalled room from a quiet one.

## A second reading

It found no loss. When most voters die and no side has a majority, every session whose rooms all stand still is closed again and again from about 2 to 8 s, with its requests and raw streams.
A cut that heals just then probably meets the dials' longest backoff, and no test heals it before 20 s. A quiet room can be given up at 1.4 s, before its probe.
