# runbooks-3: a ferry stayed ready while its gateway left

**Found by** a model that tested the operator's tools.

**How it showed.** Behind a balancer that asks the ferry, 9 to 19% of TCP dials were refused during a deploy.

**Cause.** The ferry knew only its own drain. Its gateway so never had a quiet second, and refused newcomers from half time. The ferry stayed ready after that had exited, too.

**Fix.** For each `/readyz` the ferry sends its gateway a datagram of a reserved version. A gateway that leaves lists one more reserved version in its Version Negotiation.
That, or a closed port, makes the ferry unready. Silence changes nothing, since readiness must not fail for load.

Two other cures were not built. A flag with the gateway's `/readyz` address is wrong when forgotten. Passing newcomers on to the end does nothing once the gateway has exited.

**Test.** `a_ferry_is_not_ready_while_its_gateway_leaves_or_is_gone`.

**Its script** had no refused dial, and the gateway left after 1 s, as in its control.

**Cost.** One datagram each way for a check, which waits up to 300 ms for a silent gateway. Checks count in the gateway's `version_negotiations_sent_total`.
Anybody can ask whether a gateway leaves. One of 0.2.0 does not say so. Not timed.
