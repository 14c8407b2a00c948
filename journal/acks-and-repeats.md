# Fewer ACKs on clean paths, earlier repeats on lossy ones

## The problem

On a clean path phones sent about as many ACKs as messages, each costing a receive and a cold connection. On a lossy
one a lone tick waits for the probe timeout: a round trip, four deviations and the peer's 25 ms. That is the best
peer's 74 ms at p99. The cure for each makes the other worse, so a connection has to find out which path it is on.

## Thinning

The first version asked for an ACK every half window, counted in packets, after 200 clean ones. A game's packets are
a tenth of full size, so that still drew one for every four. Now the request is simply "every 64 packets or 250 ms",
and the sender adds IMMEDIATE_ACK when a third of the window is unanswered, on a FIN, and at the end of a burst. It
starts after 48 packets on a path that has never lost one, and 400 after a loss. With the shorter wait, packets to
the gateway at 50,000 phones fell from 175,000 to 130,000 a second, of which 74,000 are messages.

Three things broke, all found by tests:

- A window that shrank could be full of packets whose ACK was being held, with no room for the request to stop.
- On a 240 ms path the first prompted ACK came too late for P1's deadline.
- The timer for repeating a path challenge included the longer ACK delay, though responses are never held.

## Thinning more on a busy worker

Counting frames on one worker showed that 37% of the datagrams received were still lone ACKs. Two thirds of those were from
connections on probation, which a quiet phone never left, and which every change of network began again at 400 packets.

| | received for each message at 96,000 phones | tick p99.9 on `cellular.toml`, ms |
|---|---|---|
| Before | 0.54 | 114, 90, 80 |
| 12 packets of probation for all, 500 ms when busy, and a new path like a new connection (8a124d4) | 0.46 | 145, 146, 145 |
| 48 packets, but 6 on a worker that is 65% busy: **kept** (f7b00b8) | 0.45 | 143, 128, 96 |

On a lossy path most connections get through 12 packets, and each then pays for its first loss with a late probe. So the short probation
is used only when time is short, as the second copy below is used only when it is not. That won back only a part, for the reason in
the next section. On a path of 8 ms or more a lone message asks
for its ACK anyway, so real quiet phones save less than these on loopback.

A longer ACK delay of our own, 75 ms for 50, gave p99 of 34, 9.3 and 8.6 ms against 70, 20 and 8.2 at 103,000 phones. That is within the
noise, and every phone's probe timeout would pay for it, so it was left.

## A longer probation on long paths (897e644)

We suspected that the ramp was busy enough to cut probation short. But p99.9 was still 143 ms on a machine that the load hardly
occupied. The cause is arithmetic. At 2% loss, 38% of connections get through 48 packets, and their first loss then waits for the next tick to
reveal it: 100 ms and a round trip. Those were about one tick in 1,000, so the percentile jumped between two values.

Only 2% get through 192 packets. A path under 8 ms probably has no radio in it, and keeps 48. A busy worker keeps 6, so capacity is not touched.
Three alternating runs of `cellular.toml` at 15,000 phones, with 240 packets:

| | tick p99.9, ms | packets received for each message |
|---|---|---|
| 48 packets | 104, 120, 142 | 1.25, 1.25, 1.24 |
| 240 packets | 67, 57, 72 | 1.27, 1.27, 1.27 |

We took 192, because a test holds that a clean path is thinned within 200. The change also cut the simulator's seeds that reach thinning on a long
path from 351 in 1,500 to 107, and nothing showed it. Now the simulator counts that event, and a third of its seeds have busy hosts.

## Repeating

`cellular.toml`, 15,000 phones, 4 workers, three alternating runs of 8 s:

| | commit | tick p99 | tick p99.9 | µs a message | packets out a second |
|---|---|---|---|---|---|
| Repeat once the ACK is overdue, and prompt for it | c16b799 | 53.5 to 53.6 ms | 78.0 to 78.3 ms | 17.8 to 19.4 | 78,000 |
| Also send a second copy after a quarter of a round trip, once the path has lost a packet | 2376428 | 14.3 to 14.5 ms | 66 to 74 ms | 23.9 to 25.6 | 123,000 |

The copy costs a third more CPU and makes p99 almost four times better. Both were kept: the copy is sent only while
the worker is under 65% busy, so it spends time that is spare. It obeys the congestion window, and is not sent on
paths under 8 ms or with 8 packets in flight.

Putting the copy in the next packet that leaves anyway was not built. At ten ticks a second the next packet is 100 ms
away, later than the probe timeout.

The delay of what phones send is their own stack's recovery, and stays at about 75 ms at p99.

## Silence under heavy loss

At four times the load that two workers can carry, the socket dropped over half the packets, and 11 tick streams were
silent for over 10 s: their probe timers had doubled that far. The timer still doubles, but keep-alives now go every
2 s while anything is unanswered. In the same run afterwards, no stream stalled and the worst tick took 8.2 s.

## A window sent again for every copy

At a change of the peer's address we gave up everything in flight and sent it again, to save a probe timeout. One
simulator seed in 30,000 passed but took 45 s instead of 10 ms. In it, copies of the client's packets kept arriving
first from new ports. Each flap resent the window and made us ignore the ACKs of the last one, so one range went out
2,728 times, outside congestion control. No promise's check saw it, only the clock. Now the window is given up only
when the new address has answered. The scripted case went from 26 MB to under 2.1 MB for a 2 MB download.
