# studio-9: the manual's `Tally` never ended a stream

**Found by** a model that tested the manual's programs as printed.

**How it showed.** `recv_to_end` hung, and so did a phone's 129th request.

**Cause.** It ignored `fin`, and so did `dots`.

**Fix.** Both finish their half at the peer's FIN.

**Test.** The example `take_over` now reads to the end, so it would hang without the fix. That was not run, but the tester's script, which takes `Tally` from the manual, failed before and now passes.

**Cost.** None.
