# Progress within 2 s of a path's return

## The problem

Three stalls broke no rule, because no rule said how soon a working path must be used again.

| | What happened | Cause |
|---|---|---|
| A lost ServerHello | With a 4 KB chain and a post-quantum ServerHello, losing its first three datagrams hung the handshake until its deadline. | The ACK of a later Initial took the lost one out of flight. Handshake packets, which the client could not read yet, filled the window. The PTO probed only spaces with packets in flight. |
| A pause of the peer | After a 15 s pause in which the gateway's socket overflowed, phones stalled for 15 s more. | The gateway acknowledged the oldest packets, 15 s late. That sample made the PTO 17 s and reset the backoff. The dropped packets were all newer, so nothing showed them lost, and they filled the window. |
| No keep-alive | A stream waited 11 s on a path that worked again. | Only the keep-alive filled the time between backed-off PTOs. |

## What else could be skipped

| Space or timer | How | Now |
|---|---|---|
| The client's Handshake space | Its Finished is declared lost while 1-RTT packets, which the server cannot read yet, fill the window. The test for the next row found this one. | One packet of lost handshake data passes the window, and a PTO probes every space that has anything to send. |
| The PTO of an established but unconfirmed client | It had no bound, though its streams already hold data. | It is probed for like data. |
| The PTO, while the loss timer is set | A stale estimate put the loss timer seconds away, and it replaces the PTO. | The 1.5 s bound holds beside the loss timer. |
| The time threshold | A probe is acknowledged, but the two packets before it wait for 9/8 of a stale estimate. | A packet is lost once one that left 400 ms later has arrived. |
| The probes between PTOs | They waited for two PTOs, were put off by any packet from the peer, and needed an open window or a PTO first. | They depend only on when we last sent. |

A client that is not established still probes at 1, 3 and 7 s. It has no stream to stall, and a gateway that has just
restarted is better off without more Initials. Six losses in a row can therefore outlast its 10 s deadline.

## The options

| Option | Verdict |
|---|---|
| Cap every PTO | RFC 9002 6.2.1 says that the period MUST double. Only the first is capped, and probes between PTOs stay within the window. |
| Bound the interval by 1.5 s plus the least round trip | A handshake during a pause has only one sample, so the minimum is as wrong as the average. The bound is a constant. |
| Drop a sample that spans several PTOs, until a second confirms it | It needs state, delays learning of a path that really got longer, and a second pause defeats it. |
| **Take the sample, and restart the average when a later one is an eighth of the PTO** | Kept. It has no state, and the probe after 1.5 s brings that later sample. |

A probe repeats only data that is older than the smoothed round trip, so on a path that truly takes seconds an early
one is a PING. A 500 KB download over a round trip that has jumped from 20 ms to 4 s stays under 600 KB on the wire.

The interval is 1.5 s, not 2: after the probe, one round trip finds the loss, and lost credit takes another to use.
It is lengthened for a peer that advertises an ACK delay of over a second, or an idle connection to one would draw 33
PINGs where it drew 5.

## quinn's phones

After an 8 s pause at 15,000 phones, quinn's messages came in a wave 8 s after the gateway resumed. It too takes the pause
for a round trip. And while its window is full it sends nothing at all, not even an ACK, so nothing that we send
can draw a fresh packet. Only its PTO ends that, and our ACK of its oldest packets sets that to 9/8 of the pause.

| The ACK of packets that lay through the pause | p99 of all messages | Stalled streams |
|---|---|---|
| At once | 15.2 to 15.4 s, and 27.9 s in one run of four | 0, and 338 in that run |
| Held for a PING's answer, for a second at most | 16.3 s | 0 |
| Held as long as the pause, if read within 250 ms of its end | 15.6 to 15.7 s: catching up took up to 600 ms | 0 |
| **The same, if read within a second** | 10.2 s, in one run | 0 |

We had expected the PING's answer to do it, and a trace showed that none came. Left alone, the phone's backed-off
PTO fires within the length of the pause. That is all that a gateway can do, so such a phone can still take longer than 2 s.

## Skipped packet numbers

After a skip at s none came before 2s, so a peer that had seen one could hide its losses for s packets: 3,213 after
packet 1,000 in the test. The next skip is now drawn evenly from the next three flights, as soon as the last has passed.
Only the last is remembered. Drawing from one flight would replace most before their ACK could come. A connection
with under 8 packets in flight has no window to gain, and no longer pays for skips with extra ACKs.
