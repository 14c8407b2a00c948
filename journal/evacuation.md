# Evacuation, and connections that follow their packets

## The problem

[Moves](moves-between-gateways.md) worked only when a handler asked. SIGTERM ended every connection, a new gateway took only
new phones, and after a change of the balancer's hash nearly every packet was forwarded for the rest of its connection's life.

## When a gateway may exit

Nothing tells a gateway that its balancer has dropped it.

| option | verdict |
|---|---|
| Exit once empty | The moved phones' packets still come here, so they stall until a health check fails, which takes 5 s or more. |
| Always stay for the whole timeout | Forty gateways then take 17 minutes to deploy. |
| A delay that the operator sets | Right only for one balancer, and wrong by default. |
| **Stay until nothing has been forwarded or dialled for a second** | Chosen. A wrong guess costs a quiet phone time, and no data. |

For the same reason it goes on accepting. A refusal would fail a dial that has only this address to try, and a newcomer
costs one more move. Readiness fails at once.

What cannot move is drained at half time, since a handler's "not yet" may end. With no sibling that takes records, or no
connection on a shared address, waiting is useless, so the drain begins after 3 s.

## Who moves where

The gateway that forwards a packet *invites* its connection, once in 16 packets by lot, or every time if the owner is leaving.
Lots need no counter in any connection. A leaving gateway also sweeps its table and picks targets at random, for the quiet ones.

Two mistakes passed the simulator, and failed on real processes:

- **The owner first chose by the envelope's source address** (commit "Evacuate a gateway, and have connections follow their packets").
  Real envelopes leave from another port than the listed one, so nobody ever followed. The IP address alone fails for
  several gateways on a machine, and on a machine with two addresses. An invitation comes on a link, so it is authenticated too.
- **Invitations and the sweep shared one pace, invitations first.** Those that came to nothing used it all, and 3,156 of 4,095 phones
  were drained. Each now has its own.

A handler that has chosen a gateway would be pulled back by its packets, so that choice travels in the record.

## Old IDs after the issuer has gone

The prototype had a leaving gateway give its unsettled names to every sibling. It cannot know which are unsettled, so that is
50,000 names for each of 400 siblings, and it does nothing for a gateway that is killed. Here the *holder* tells every
member, once an issuer of its names is out of its view. That is only the phones without signal. They wait up to a beat longer.

## Take-overs are refused

To carry a term, a successor needs the incarnation, both sides of the leases, the names, the answers that it owes, every
log and every unconfirmed message, in a format that the next release must read. Links cannot pass, so they would need a
second number for the process. All of that would serve a deploy that an evacuation already does. So a take-over is refused, before anything
is copied, if either process is in a cluster. A successor in a cluster would otherwise also have local rooms beside the cluster's rooms of the same names.

The cost: a cluster with no shared address can deploy only by draining, and so can a fleet that turns `--cluster` on.

## The gateway's ticks

The tick thread posts from outside the connection. A post is in the record or is refused, so the bytes on the stream say which
record is next. The phase passes by the wall clock. "At once" would speed a tick up with each move, and "in one period" would
leave gaps of two. The FIN is sent by that thread too, so `save` says "not yet" while one is on its way.

## Measured

A release build on one quiet virtual machine with 32 cores, `harbor.toml`, UDP sockets, and 8 gateways of one worker unless
a row says otherwise. Each row is one run, but for the first. No run had a wrong byte, a stalled stream or an unexpected close.

| what | target | result |
|---|---|---|
| Rooms spread against local ones, 80,000 phones, three alternating runs | 1.5 times the CPU | 5.18, 5.09 and 5.10 cores against 4.01, 3.99 and 4.25, so 1.25 times. p99 4.8 ms against 2.0. Phones dialled the gateways' own addresses. |
| Machines replaced in turn behind the kernel's ECMP, 56,000 quinn phones, cores 85% busy when calm | Nothing ends, each empty in 30 s | Seven were replaced before the run ended, in 3.6 to 7.8 s each. No connection or stream ended. 118 handshakes were refused. |
| The same | No message over 50 ms | **Missed.** p99 95 ms and at worst 1,040, which failed the run. Calm, it was 21 and 101. |
| The same with 80,000 phones, 97% busy when calm | | Up to 5.5 s, 3,705 refusals, and 5 room streams reset with code 3. |
| One of 3 gateways of 6 workers leaves with 50,000 phones, about 50% busy | 10 s | It exited in 3.5 s. The worst message took 197 ms in the first second, and 18 in the next. |
| One of 8 killed, 80,000 phones with failover | 1.5 s for its phones, 2 s for its rooms | **Not shown.** Matches were whole again in 1.4 s at the median, 2.2 s at p99 and 2.7 s at worst. The two causes were not timed apart. |
| A pause of 200 ms | Nobody goes out | No term ended. |
| 400 gateways with a shared address, started together | It holds | **Missed.** They did not all count each other in within 30 s. |
| 1% loss, with slow readers | | Not measured: the workload file was invalid. The demo and a test have a gateway leave under 1% and 3% loss. |

These were the guesses. [cluster-at-scale.md](cluster-at-scale.md) has what was found.

- Plain ECMP gives nearly every phone another gateway when the oldest goes and a new one comes. So all gateways forward
  nearly every packet, and move all their phones, at once and with no CPU to spare. The run with 50,000 had a hash that moves only the
  leaving gateway's share. Its first second may be the pace: 6 workers send up to 24,000 connections a second, and one worker of each target reads the link.
- With a shared address, each gateway that starts asks every sibling for its claims, and asks again at each change of its view. That is 80,000 links in
  a cold start of 400. A flag on the roll could say who has no claims to give.

A gateway that is empty can stay for up to 10 s more, for the timeouts of abandoned handshakes.

## Behind a balancer that rewrites addresses

No connection moves there, so SIGTERM drains at once. In the fleet lab all 155 phones of the leaving gateway were told before their close.
An invitation could also save a phone that lands on another gateway, since the inviter holds the address that its packets now have. That is not built.
