# K109: the demo took a true reset for a living gateway's fault

**Found by** the README's own test command, and then by a model that ran the debug build's demo 18 times. It ended with "1 phones of living gateways timed out or were reset, which is more than the moves that were lost".
[An earlier cure](demo-blames-a-living-gateway.md) had blamed the checker by reading alone.

**Trace.** A patched build wrote one line for each seal, adoption, answer, loss and reset, and for each change that the phones' balancer saw ([the patch](K109-trace.patch)).
With 100 changes of network a second in place of 15, one run of six failed:

| Seconds | |
|---|---|
| .1055 | Gateway 2 seals the phone's connection for gateway 1. |
| .1134 | Gateway 1 adopts it. |
| .1140 | Gateway 2 has the answer, so the move is not lost. |
| .1156 | Gateway 1 is killed, before its first packet to the phone. |
| 2.4534 | Gateway 1 has restarted. Gateway 2, which issued the phone's ID, has asked everybody for the connection, and sends the reset. |

**Cause.** The reset was true, so the second promise held: the connection had died with gateway 1. The checker guessed that a phone was the victim's "until any other gateway sends to it", and took the reset for such a packet.
Issuers have sent those resets since [known-21](known-21-no-reset-after-an-answered-move.md), which is later than that rule.

**Fix.** The checker no longer guesses. A gateway logs each move at the `debug` level, and `moorline fleet` reads those lines. A phone's silent end is excused only if the killed process was the last to send to it,
or if a gateway logged that it had sent that very phone there and the phone heard nothing afterwards.

That is stricter in two ways. A phone whose packets merely went to the victim is no longer excused, which was the open complaint W33. And a lost move excuses its own phone, where the count excused any.

| Rejected | Why |
|---|---|
| Ignore resets when following who sends to a phone | A living gateway that wedged a connection and then reset it would pass. |
| Count the names that an issuer forgets as lost moves | Stale packets of closed connections cause such searches too, so the count would be slack. |
| Have the target send to the phone before it answers | It would lengthen every move for the checker's sake. |

**Tests.** In `phones/network/balancer.rs`: `a_phone_that_moved_to_a_killed_gateway_is_its_orphan_whoever_sends_the_reset` is the trace, and `a_phone_whose_packets_only_went_to_a_killed_gateway_is_not` is what the old rule excused.
The balancer's calls changed, so neither can run against the old rule. A model that had not written the change read it, and found it stricter, but for one thing: nothing here checks any longer that a lost move is counted.

**Cost.** A log line for each move, when that level is on.
