# dials-9: a stop just after a reliable reset leaked its bytes in the count of memory

**Found by** a model that tested the clients and connectors. 0.2.0 has it too.

**How it showed.** `held_bytes` was 20,000 with no stream left, and the auditor logged an error.

**Cause.** A stop freed the buffer only for a reader that was still reading, which one that has yet to hear of a reset is not. `discard` was right.

**Fix.** It always frees it.

**Test.** `a_stream_that_is_stopped_before_its_reset_is_told_holds_no_memory` failed with the fix turned off. The finder's script and its control passed one run each: no bytes were held.

**Cost.** None.
