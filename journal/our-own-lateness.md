# Our own lateness is held against no peer

Four faults had one cause: a rule read a state as the peer's doing, when the worker had only not got round to it. Each has a test in
`moorline-core/tests/load/lateness.rs`.

## A reset waited for a heavy connection's turn

A stateless reset has no connection ID, so it joins the connection's queue, and a heavy flow's turn can be a second away (seeds 91003519 and
101038294). The owner now also gets it as mail, compares the token without lending the connection, and ends a match at once.

We had planned deficit round robin, or slicing a heavy turn. Neither would have helped: the wait was for the turns of thousands of others.
Making any connection with a queued reset light would let a peer buy turns with false ones.

## A full socket lost packets

Turns went on while the socket was blocked, so what they sealed waited in one queue of 1 MiB for everybody, and the rest was lost. Now a
blocked socket withholds turns, and the wait forms in the scheduler's queues, where it falls on the heavy. A socket that takes nothing for
0.5 s is broken rather than full, and turns then go on for their timers' sake.

## A group reset members whose credit lay unread

A member that is out of credit looked like one that does not read, although its credit might be in a stalled partition's socket or among its
deferred datagrams. Only its own partition knows. So a review now asks each partition to inspect its blocked members, and the next review
blames only those whose datagrams had all been heard. A peer cannot hide by making itself heavy: each turn in which it takes nothing counts.

## Posts overflowed behind a late worker

A connection that waits long for its turns accepts little in each, so posts pile up for a reader that would take them. Those posted then, or
queued through a stall, no longer count toward `backlog_max`. The excuse shrinks with the backlog, ends at 16 MiB, and is not given once half
of the memory budget is used.

A first version also excused any large pile in a connection's queue, late or not. That made the bound depend on how an application's
burst happened to be split between turns, and two posts of 300 KB to a prompt worker no longer overflowed.
