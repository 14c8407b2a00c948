# reports-2: one expired certificate among a name's gateways ended sessions

**Found by** a model that played operators' reports.

**How it showed.** 6 of 6 sessions ended at once.

**Cause.** A name counted as one server.

**Fix.** A failover ends only when each address has failed, and a session only after eight dials, since one address may be a balancer's. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `a_failover_goes_on_to_a_names_next_address_after_any_refusal`, and `a_failover_that_takes_any_gateway_gets_past_a_balancers_full_one_and_its_bad_certificate`, in the core's `faults`.
