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
