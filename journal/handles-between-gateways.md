# The handles' connections move between gateways

## The problem

Only handlers could [move](moves-between-gateways.md). A program on the handles that parks its streams survived a deploy, and lost every
connection when its machine was replaced. It should need no further call for that.

## The design

The record is the take-over's, and so is the gate. A take-over seals every connection and then copies them. A move seals one, inside the
worker's try: `Handler::consent_to_move` answers `Sealed` with a guard, or `NotYet`.

- **The guard is the whole protocol.** A try can fail in a dozen places after the seal. Dropping the guard opens the gate again, so none of them
  has to say so. My first sketch had three calls (wanted, off, done), and each early return was a way to leave tasks parked for ever.
- **The guard lives until the target's answer**, and `accept` gives `Stopped` only when none is left. A refused connection comes back as a new
  one. Without that, a drain that began meanwhile would have left it acknowledging bytes that no task could accept.
- **An arrival is accepted at once**, since no commit follows.
- **Only an evacuation holds tasks back.** Tasks that overlap never rest together. Once all that was held at one try has been parked, the next
  try keeps parked streams parked, for up to 1 s. A move that only shortens the packets' way is not worth that delay.
- **Unread bytes stay by default**, as for handlers: after an unanswered move both gateways may read them. `ListenerOptions::moves_unread` lifts that.

## A `Poster` to a connection that has left

| option | verdict |
|---|---|
| It gives `Gone` | Confirmed bytes are lost in every evacuation, as [they were in deploys](late-posts.md). |
| The post follows over the link | I had offered this, and it only puts the loss off. A list of posters is in one process. Its members go to different gateways, each task there makes a new list, and the room is split with no error. It also needs confirmations across lost links, and an order against the target's own sends. |
| **A poster keeps its connection here** | Chosen. It is the rule for a local group's member: drained, never moved, and told. |

A ticker's poster is made again wherever the stream goes, and only the application knows that. It says so by `Poster::unanchored`.

## Not done

`SharedState` is a gateway's own, and does not move. The simulator plays the core's part, and has no handles. So these moves are tested only
on real sockets, in `tests/moves_handles.rs`, and an unanswered one not at all.
