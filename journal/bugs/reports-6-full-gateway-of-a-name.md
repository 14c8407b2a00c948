# reports-6: a session dialled one full gateway for ever

**Found by** a model that played operators' reports.

**How it showed.** A name's third gateway was idle, and was never dialled.

**Cause.** Only a silence or a drain changed the first address and the port.

**Fix.** Every failed dial does, once its two retries for overload are spent. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `a_failover_goes_on_to_a_names_next_address_after_any_refusal`, and `a_failover_that_takes_any_gateway_gets_past_a_balancers_full_one_and_its_bad_certificate`, in the core's `faults`.
