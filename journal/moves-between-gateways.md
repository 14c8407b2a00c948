# Moves between gateways

## The problem

Replacing a machine ended all of its connections. The prototype (commit 67a860a7, `journal/prototypes/cluster/`) showed
that one message can move a connection in 110 µs, and that a restarted source then resets the phones that still use its
IDs: 398 of 1,148 without claims. It had not been through the simulator, and expiry, closing unsettled arrivals and
nonces were only reasoned. This is the move for handlers, with claims. Evacuation, groups and the handles are not built.

## The move

Seal, send, and adopt or refuse are the prototype's. What differs:

- **The send happens under the lock of the connection's queue** (`Directory::close_if_idle`). The prototype closed the
  queue first. A full link would then have needed a restore, and other threads would have had `Gone` for nothing.
- **The source reserves a slot until the answer.** A refusal then finds room, and a drain does not end with a record
  still in the link's queue.
- **The links only mail notes to a partition.** A cluster's user has no clock and no partition. Loading where the link's
  messages are read keeps a record ahead of the packets that follow it. The connection then goes to a random partition.
- **A packet is passed on only by newer news.** Each entry has the connection's count of moves, and a relayed packet
  bears the count that sent it. So it can follow several moves and cannot loop.
- **No RTT sample.** `Connection` has no room for the prototype's `arrived_at` (it raised the size limit). A flag in
  `Accounting`'s spare byte borrows `work_since`, which starts at the arrival and only moves forward.
- **Shared addresses are stated.** The core cannot know which addresses a machine holds, and a target that answers from
  another loses the phone. A gateway that states none has no user on the links, and behaves as before.

## Claims

The invariant: no ID is answered with a reset while a live connection may use it.

**The prototype's rule has a hole.** "A gateway that starts waits until each sibling has repeated its claims or is out."
Let A restart and ask B and C. B answers. C, which holds one of A's old IDs, sends the connection to B and dies. A has
one answer and one sibling out, and resets a connection that B serves. The same holds for a record from A's own earlier
process that is still on its way. This was found by argument, before any code.

| option | verdict |
|---|---|
| Hold resets for a name's whole lifetime after a start | Safe and trivial, but every crash costs phones a timeout in place of a reset. Kept only as the bound for a gateway that never gets in. |
| An unsettled connection may not move again | The prototype measured 27 s for a roll-out against 1.3 s. |
| B answers only once its view is within A's | Needs views on the wire, and a member never to come back to a view. |
| **Passes** | Chosen. |

A target gives each link a *pass*, which changes with its term and with every answer to an inquiry. A record with an
old pass is refused, and goes back to its source. The inquiry begins again whenever the asker's view changes.

The argument. Let V be the view in which all have answered, taken at time T.

1. A gateway adopts only while it is in, and closes a connection with another's unretired IDs when that term ends.
   So whoever holds one at T is in V, and answers after T.
2. A gateway remembers a name after the connection has left, and tells all that it remembers.
3. A record in flight at T has a pass from before T. If its target's term goes on, the target is in V: it adopts
   before its answer, and tells, or refuses. A refusal goes back to a source that is in V, or that closes it by 1.

**No "settled" message.** The prototype told issuers when to forget. Here everybody forgets by the clock, which is one
mechanism less. A holder closes a connection that keeps a name for twice the idle timeout and 10 s, and the time left
travels in the record. Others remember an eighth longer, and 30 s more. That assumes that one connection's records
spend under 30 s on links while it keeps one name. The cost: a connection that dies before it settles gives a timeout
in place of a reset. Claims sent at adoption only shorten the packets' way, and safety does not rest on them.

A stay in which no ID was issued adds no name, so a phone in a tunnel that moves a hundred times has two or three.

**Retry tokens** get a second key, which is the fleet's. Only a gateway in a cluster seals with it, and all open both.
Replacing the first key would have broken tokens in a take-over from 0.1.0.

## The simulator

`moorline-sim --moves`: 3 to 5 gateways behind one address, with monotonic clocks up to 16 minutes apart and 8% apart in
rate. Handlers ask to move ten times a second, which is about 550 adoptions in a seed. A thread calls the connections,
a stranger sends unretired IDs to their issuers, and every restart replays hints for all IDs that phones hold.

What it found:

- **A path challenge from before a move timed the new path** (4 of the first 1,000 seeds; 5.4 ms on a path of 20 ms).
  The prototype had covered only ACKs. While a connection is unsettled, that guess is no lower than the smoothed RTT.
- **My own stall rule was wrong** (2 of about 5,000 seeds). In the one that I traced, a phone timed a move of 3 s, so its idle timeout became three probe
  timeouts, 18.7 s, and it was still waiting for a lost connection at the end. Phones that no gateway holds now get 20 s
  more, and must have ended by then. The others are judged as before.
- **My wrong guess:** that random faults would exercise the inquiry. With the inquiry removed, hundreds of seeds passed,
  because connections moved so often that every gateway knew every name, and told the issuer when a link came up. The
  fault `Strand` moves phones once, in a tunnel, and restarts the issuer cut off from the holder.

| planted bug | seeds | caught by |
|---|---|---|
| A source restores a record that was adopted | 1 | one holder |
| A source sends once more after the save | 1 | nonce |
| A source resets the IDs of a connection that has left | 2 | P2 reset |
| Resets before the inquiry | 2 | P2 reset |
| The inquiry asks nobody | 5 | P2 reset |
| The inquiry ends before its gateway is in | 1 | P2 reset |
| Unsettled arrivals outlast the term | 2 | P2 reset |
| Names are forgotten after 2 s | 2 | P2 reset |
| A second move drops the older names | 3 | P3 stall |
| The queue is not applied | 2 | queued calls |
| An RTT sample across the move | 1 | RTT sample |
| A path challenge times the move | 86 | RTT sample |
| The source's clock is kept | 3 | needless end |
| Packets do not follow | 3 | needless end |

The counts are from one build that had each bug behind a switch. Two bugs were not caught by seeds, and have no patch.
Accepting a stale pass needs the race above, so a scripted test checks the refusal. Not marking the IDs stale changes
nothing unless two gateways have the same random epoch.

## Open

- Nothing is measured: not the pause, not the CPU, and not the one lock that a gateway's partitions share.
- If an issuer is gone for good, a packet with its ID is delivered only by a gateway that the connection has been on.
  Evacuation must give the unsettled names to every sibling.
- Each start dials every sibling, which is 80,000 handshakes in a cold start of 400.
- A take-over closes unsettled arrivals, and loses a record that is refused after it. Neither has a test.
- The keyring does not change in these seeds, and WebTransport sessions have not been moved.
