# Rule 3: a send accepts only what can leave

## The problem

P1 says that accepted bytes leave within a round trip and 50 ms. A send buffer of the usual size
makes that false whenever the window is small.

## What was built

A stream has four offsets: acknowledged, sent, accepted, written. `send` moves the last two together,
as far as the allowance goes. `post` moves only "written", and the rest follows by itself. So the
backlog for fan-out is not a second buffer, only a second offset.

## What changed from the design

**The unsent backlog is the free window plus half the window, up to one initial window.** The design
said "plus about one initial window". At the minimum window of two packets that is five round trips of
data, which breaks the deadline. Bulk writes get only half of that margin, so a message still fits
behind a download.

**Accepted bytes leave first come, first served.** The first plan was round robin among streams. It
fails P1: ten accepted packets on one stream, beside 25 streams that refill constantly, wait 250
packets. Serving by priority fails the same way. Rounds ("all that was accepted before the round
began") allow twice the wait. A plain queue of runs is exact. Its one flaw is a message behind a
paced window of bulk, so small writes may pass, from a budget that bulk refills at one byte in eight.

**Priority acts only at admission**, and every eighth turn ignores it.

**The allowance is one atomic word of bytes on offer, not a limit and a counter.** With two words a
writer could read the limit, the owner could lower it to close, see nothing reserved and report
"delivered", and the writer could then reserve. With one word the owner takes the offer back with a
swap, and what is missing is exactly what is reserved. Stream credit needs no atomic arithmetic, since a
stream has one writer, which counts its own bytes against a published limit.

**A waiting writer asks through the queue.** It does not set a flag that the owner must notice. The
request follows its own sends, and the owner evaluates the limits when it gets there, so room that
appeared in between cannot be missed.

**Connection credit that is kept back from bulk is released when nothing is in flight.** Holding it
for good would deadlock with a peer that returns credit only when the window is used up.

## Two traps found while writing it

- A handler that leaves half a message unread can hold the window in a state where less than half is
  free and the rest of the message does not fit. Credit is therefore also returned whenever the peer has
  reached the limit and anything at all has been consumed.
- During a graceful close, queued posts are refused. If a queued `finish` behind them were honoured, the
  peer would read a clean end after a hole. So `finish` is refused too, and the close reports that
  delivery was not complete.

## Memory

Credit for the connection is returned on receipt, so only stream windows and the endpoint's budget
bound memory. Past the budget the largest half of a stream is reset or stopped. If that is a receiving
half whose FIN has arrived, the sender may already count it as delivered and no frame can say
otherwise, so the whole connection is closed instead. [Memory](memory.md) has what is counted, and who goes first.

## Datagrams and the deadline

Unreliable datagrams first took every other packet. One seed in 100,000 (11073214) showed that this spends window
already promised to accepted bytes: they were still waiting after 130 ms on an 80 ms path. Putting streams always
first would starve datagrams behind a download. So waiting datagrams now claim up to half the window before admission,
and go first only when every accepted byte fits as well (d927fff).

That went too far. A flood of datagrams refilled the window as fast as it emptied, so the free half never came, and an
upload got 12% of a path with 1% loss. Streams may now wait beyond the window by as much as datagrams have lately been
ahead of them, up to the usual margin. The two then had 1.49 and 1.46 MB (f07f7da).
