# A member that moves waits for its gateway's messages

## The problem

A gateway's messages enter a group in the order in which it accepted them. A connection that moves can break that: what it says on its
next gateway may reach the log before a neighbour's earlier message does. Homes and keepers took the mover's unconfirmed messages along, and
up to 16 KiB of its neighbours', with tickets and senders' numbers to remove the repeats. A longer backlog could still be passed
(tallies-1), and so could any message in a group that the mover had not joined.

## The options

Only the last was built. The others were dropped on paper.

| option | what is wrong with it |
|---|---|
| Take all earlier messages along | They are of every group, and have no bound. Two gateways then hold each, so the ledger needs numbers. |
| Move at once, and have the target hold the mover's messages until the source's word | If the source is killed just then, the target cannot tell that from a cut. It must let the mover pass, or reset it for a fault elsewhere. |
| The same, with the target asking each shard whether it has the source's entries | A dead source's never come, so the target must fence it. That loses the accepted messages of a source that is only cut off. |
| Move only when nothing is unconfirmed | On a busy gateway that is never. |
| Note what is unconfirmed, go on serving, and move once that has passed | What is accepted in between can still be passed. |
| Stop the whole gateway's publishers for one round | All phones pay for each batch of moves. |
| **Seal the record as before, and hold it at the source until all that was accepted before is confirmed** | Chosen. The mover pauses for one more way round the log. |

## How it works

A *barrier* is the next token of each of the sixteen nodes, taken after the handler has saved. The record and the packets that follow it wait
until no older token is unanswered. So no message travels with a connection. A member's place is a position, its author's number, and the bytes that
its stream has yet to take. The target joins from that position, as any resume does.

Nothing has been sent while a record is held, so its source may take it back by itself. It does after 100 ms plus three of the slowest link's round trips, or if
the link ends or the target withdraws its pass. The handler is then restored as after a refusal, and the move is tried again. While any command has waited
that long, no connection is sealed at all, so a stalled shard costs each mover at most one such pause.

## What it costs

- While a shard to which a gateway has published is stalled, none of its connections moves, even one with no group. After a kill that is 0.6 s. If it lasts, an
  evacuation drains them, and that gateway could not exit anyway.
- A member whose join or FIN has had no answer stays until it has.
- A mover needs the room's history from its position. That is kept for 10 s and 4 MiB, so a move that takes longer in a room that loud ends in code 3.
