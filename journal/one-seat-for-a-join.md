# One seat for each call of `join`

## The problem

The ledger made a new seat for every JOIN with `first`, and a phone sets that until its first welcome. So a lost welcome lost messages with no gap, and let a player into a closed match.
Beside that, three refusals were made outside the ledger or left no trace in it: a kick of a player with no seat, a denied resume, and a list of players that was too long.

**The invariant: one call of `join` has one seat, and the ledger makes every refusal that concerns a seat.**

## Decisions

| Question | Options | Choice |
|---|---|---|
| How the ledger knows a repeat | A seat that is live and has said nothing, or a number from the phone | The number, in the upper half of the attempt. The guess cannot tell a repeat from a new `join` once the seat has ended, so it serves only phones of 0.3.0. |
| What an empty room keeps | Only verdicts, as the review proposed, or its history too | Its history, closed to new seats. Otherwise a player in a tunnel of a second would miss a match's last messages. |
| How long a kick is kept | For ever; end every resume that finds no seat; a day | A day, but 10 minutes from the phone's ACK. The first has no bound, and the second ends every chat whose app has slept for 10 minutes. Without the ACK, 625 closed matches a second would keep about 40 GB a day. |
| Whether a close contests older admissions, as a kick does | | No. It kicks members, and a room's number is used again, so every player of the next match would pay a round trip. |
| Which device keeps a seat after a lost log | The seat's number in JOIN; numbers from a clock; the positions | The positions. 0.3.0's gateways refuse a longer JOIN, and a clock's numbers would add 3 bytes to each message in the history. |
| Who forgets seats when memory is short | Each copy, or the leader through the log | The leader. Seats decide who may publish, so copies must agree. |

## Releases

Copies with different rules would diverge in silence, so the log's version is 2. A gateway that reads version 1 from a member that was admitted before it exits with the upgrade step.
If that member came later it stays, or one stray process would end an upgraded cluster.

On real processes, a new gateway among two of 0.3.0 exited after 0.2 s and was never ready. Three gateways went from 0.3.0 to this release, back and forth again on their state directories.
A stray 0.3.0 in the upgraded cluster cost the rooms nothing, but reported ready. Five take-overs of a lone gateway between the two releases kept its room and a kick, with no gap.

A take-over must pass back to 0.3.0, which refuses any other saved form. So the new state travels as the name of a last seat that has run out, which 0.3.0 forgets at its next tick.
Going back loses the index that hides an earlier match, and the positions that order two devices. Kicks, closes and history pass.

## The cost

- A cluster goes from 0.3.0 to this release, or back, only by stopping every gateway. Its rooms lose their history once, and sessions resume with a gap.
- A seat takes 176 bytes where it took 104, with the fields for [history](history-by-length.md).
- A closed room costs one more command for each member, and a kicked player's next join one more round trip.
