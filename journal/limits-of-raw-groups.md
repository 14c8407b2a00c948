# Three limits of raw groups

A stock phone keeps no position and no message, so three known issues have no cure for it. A model wrote these arguments, and they hold for any design.
Another model read and accepted them. Each names the promises that conflict. [Sessions](resuming-rooms.md) have neither of the last two limits.

All three use one fact. A gateway G that is cut off from its siblings sees the same whatever they do, and they see the same whether G is cut off or dead.

## partings-3: a closed member hears what another gateway publishes afterwards

These are promised:

1. A member hears a gapless run of the room's one order, or gets an error.
2. A close delivers all that the member's own gateway accepted before it, and all that was confirmed anywhere before it.
3. Other gateways' rooms wait for a dead gateway for at most a second.
4. A cut of 2 s fails no member.

Cut G off for 2 s. At once let G accept a message R, and close the member. Then let another gateway H publish S.

H cannot tell G from a dead gateway, so by 3 its members hear S within a second, while R has yet to leave G. They stay, and hear R after the cut. So by 1 the order has S before R.
By 2 and 4 the closed member hears R. By 1 it then hears S, which was published after the close. That needs no assumption about clocks, and R is the usual case: a match's result.

With no R, take two runs. In the first H confirms S during the cut, and G closes just after that. In the second G closes at the same time by its own clock, and H publishes S just after that by a clock that is behind.
Each gateway sees the same in both, now and after the cut. The first run needs S by 2, so the second gives it too. Only clocks that agree within a known bound tell the two apart, and only if every confirmation waits out that bound.
Moorline asks for no such clocks, and they would not help the run with R.

An earlier note said that a confirmation which waits for every attached gateway would cure this. It does only by giving up 3, or 4 if it has a lease.

**What holds.** A close takes effect between its call and its end, as any operation of a linearizable log does. Nothing that is published after `on_closed` reaches the member. `Member::reset` cuts it off at the call, and gives up 2.

`a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards` plays the run with no R, and is expected to fail.

## known-2: a message goes unheard once all its listeners have had code 3

These are promised:

1. A member that cannot reach its room is told within 7 s. The phone learns that only from a reset, which ends its stream.
2. A new member hears nothing that was confirmed before it joined.
3. Other gateways' rooms do not wait for a dead gateway.

Cut the only listener's gateway off for 8 s, and let H accept M. By 3 M is confirmed, and its sender may have left. By 1 the listener's stream has ended when the cut heals, so M can reach that phone only on a new stream. That is a new member, and 2 forbids it.

To drop 2 for that phone, the gateway would have to know that the new stream continues the old one, and how much of the old one the phone had read. A reset lets a phone discard what it has not read, and tells nobody how much that was.
So a replay would repeat or skip in silence. Only the phone can name its position, which makes it a session.

The message is not lost in silence: it is in the order, and every member that missed it got an error. We planned to let raw members wait a minute instead, which gives up 1, and withdrew that: a phone would then not know that its match has stopped.

`a_message_is_heard_although_its_only_listener_is_cut_off_until_it_has_had_code_3` is expected to fail.

## known-3: a killed gateway loses what it has acknowledged

These are promised:

1. A stock phone works. Its stack acknowledges and counts by packets, not by streams, so ACKs that are withheld for a whole cut fill its congestion window, and stall all its streams.
2. A gateway that is cut off goes on serving its connections.

Cut G off, and let a phone send M in a packet with other streams' data. By 1 and 2 G acknowledges that packet, or a later one with M, before any other machine can have M. Then destroy G, with its disk.
The other machines see what they see in a run with no M. The phone has its ACK, and a stock stack has dropped M. So nobody has M, and nobody knows of it.

A killed process on a living machine could leave its messages in shared memory, which would narrow the loss and not end it. The log changes nothing here, since M never reached it. The sender is not deceived if it awaits the room's FIN, which never comes.

`a_killed_gateway_loses_nothing_that_it_has_acknowledged` is expected to fail.
