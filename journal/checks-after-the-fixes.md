# The checks, repeated after the fixes

These ran within a few commits of each other, on a busy machine. Six small fixes came after `246278f`.

| Check | Commit | Result |
|---|---|---|
| The first testers' 143 scripts | `246278f` | 140 pass. K28 waited 3.6 s once, and K43 shows with quinn. record-1 could not judge in three runs: its first phone had no tick in time. |
| Their controls | `246278f` | All pass. |
| The referee, on `harbor.toml` with rotation, key updates and moves | `246278f` | 13.4 million messages to 50,000 phones. Valid, with every promise kept. |
| [The whole audit](../docs/audit.md), on 16 CPUs that it shared | `246278f` | **It failed** three rules, as below, and could not judge the two that need spare CPU. It kept the other 33. |
| [Planted bugs](simulator.md#planted-bugs) | `246278f` | The seeds catch 74 of 76. |
| [Fresh seeds](simulator.md#still-open) | `85a09fb` | 3 of 250,000 fail. |
| A record of clients under faults, by a model that wrote none of the code | `90141df` | Below |

The audit's breaches:

- `take-over delay`, 1,683 of 242,473, and `take-over serves`, 1 of 116, after a kill of the new process. The same two broke on a starved host before (K29). Neither was traced again.
- `P2 whole timeout`, 2 of 741, at 11.6 and 11.8 s of 12. Both phones had closed 12.05 s or more before the end, and the server's task noted their last bytes 0.3 to 0.4 s late.

The record had kills, pauses, drains, deploys, cuts and changes of address, with Moorline's and quinn's phones. Its checker caught 12 falsified records of 12.

| Promise | Cases | Breaches |
|---|---|---|
| Bytes in order, once, and by their deadline | 518,928 | 0 |
| Confirmations, closes and FINs are true | 184,236 | 0 |
| Order in rooms | 5,039,876 | 0 |
| Room messages reach every member | 523,585 | 16 |
| Datagrams, resets and handshakes | 217,729 | 0 |
| Errors have causes, and nothing stalls | 2,318,143 | 2, both of one phone that ran out of IDs |
| Everything concludes; deploys and drains | 874,798 | 0 |

The 16 were relayed late, after the member had left a room that was full. A second checker, which goes by order, found none of 125,277 confirmed
messages lost in such runs. Runs past a worker's capacity had 567 stalls, and showed [tally-2](bug-tally-2-full-rooms-stand-still.md).
