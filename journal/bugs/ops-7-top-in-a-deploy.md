# ops-7: `top --once` called a gateway down during a good deploy

**Found by** a model that tested the operator's tools.

**How it showed.** About 10 of 2,000 runs beside 15 take-overs failed.

**Cause.** The old process answers 307, and `top` follows no redirect.

**Fix.** It asks the same address once more. A gateway that is down now also gives an `error:` line, whatever becomes of the output.

**Test.** `a_gateway_that_redirects_to_its_successor_is_not_down`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
