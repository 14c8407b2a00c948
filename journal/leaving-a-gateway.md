# When a session leaves its gateway, and whom it dials

Models that tested 0.3.0 showed a dozen ways in which a session dropped a healthy connection, or stayed away from a healthy gateway.
Each room had its own 5 s of patience, and the dials followed the rules of a raw failover, whose clients must meet on one server.

**The rule: leave a gateway only if it owes an answer and has answered nothing, and go on from every dial that fails.**

## Patience

The connection has one wait, and any bytes in any room begin it again. A room owes nothing until its JOIN has a stream.
Requests and raw streams do not count, since a gateway that is cut off from its cluster still serves those.

A reset is an answer only with the new code 4, which the application's `TryAgain` has. A lost seat's reset keeps code 0, or a cut-off gateway could keep its phones.
Code 4 answers only its own room, for the same reason. Older phones take any code for "try again".

**Cost.** A session with one room that works stays, although another gateway might serve its other rooms too. The gateway's own rule was already that.
An application that keeps all 128 streams open now keeps a join waiting, where it used to lose its streams.

## Logins that queue

| Option | Why not |
|---|---|
| Cancel a login when its phone goes | `Game` promises not to. And by reasoning it cures nothing: the head of a full queue is the call that is about to be cancelled. |
| Bound a gateway's open logins | It would limit a slow but parallel account service, just when 50,000 phones return |
| Never leave over a login | A gateway whose database hangs would keep its phones |
| **The phone probes, and the gateway says whether the queue moves** | |

A queue moves towards a call if a slow call that was made before it has just been answered. A call that later ones overtake has hung, and its phone leaves after 5 s as before.
0.3.0's phones do not ask, and still pile up.

## Dials

| Change | What it cures | Simulated, before and after |
|---|---|---|
| A second of service ends the back-off | Kills 7 s apart | The fifth to seventh kill cost 2.0, 5.6 and 5.2 s. Now each costs under 1.5 s. |
| A cluster's gateway is taken, although it is not the last one | A dead gateway after a tunnel, and handshakes wasted in a power cut | |
| A later dial gets scouts too, `dial_timeout` apart | A dial to a dead gateway whose limit has grown | |
| Every refusal shuns the flow | A full gateway or a bad certificate behind a name or a balancer | |
| A false alarm doubles the pulse's wait, for 30 s | Dials that deepen an overload | 12 phones on a gateway with rounds of 0.7 s had 68 alarms in 22 s. Now they have at most 24. |
| A dial to the same lone process waits `dial_timeout` for the old connection | Connections that were replaced in an overload | |

The second of service is the rule that pages had. With none, a message that ends each connection would have its sender dial several times a second.

**Not chosen: never going back to the last gateway.** Outside a cluster, a match's players would then come out of a tunnel on different gateways.
A cluster's gateways name no incarnation, also in 0.3.0, so a phone can tell the two apart.

**Not chosen: scouts 250 ms apart beside every dial.** That triples the dials in a tunnel and in a power cut's storm. Counting failed scouts as failed dials
would keep their number, but rounds would be shorter, and the waits between them would grow sooner.

**Cost.** After a false alarm a dead gateway is found up to about 0.6 s later, when the transport's own second ends. A session whose every gateway has a bad certificate makes eight dials before it ends.
