# takeover-7: a take-over copied shared bytes for each connection

**Found.** By a model that tested take-overs. One `Bytes` of 1 MiB that was posted to 1,500 clients grew from 22 to 1,490 MiB in the
successor, which then reset up to 884 healthy streams.

**Cause.** Each send buffer's record held its bytes, and loading made a private copy.

**Fix.** In [version 2](../take-over.md#version-2) a chunk that has another holder passes once, and records refer to it. Where either process
speaks only version 1, the one that speaks both refuses a take-over whose copies would pass its memory budget.

**Rejected.** Finding equal bytes at import would work with version 1 too, but streams stand at different offsets, so it needs chunking by
content, and all the copies would still cross the line in the freeze. Names by exact address and length miss slices that only overlap, as
those of `send_bytes` do.

**Test.** `bytes_that_many_connections_send_stay_one_copy`, and `slices_that_overlap_in_any_way_pass_whole_and_each_byte_passes_once`.

**Cost.** Both processes keep every shared chunk that was copied until the attempt ends. An upgrade from version 1 waits until such a
fan-out is over.

**A regression.** The first refusal compared all that is held with the budget. A model that tested deploys found that it turned away
every upgrade of a gateway whose rooms' logs were past that already, 4 times in 4. Logs now count for at most half of the budget
(`logs_that_are_past_the_budget_already_keep_no_take_over_of_version_1_from_passing`). Beside such logs, copies of under half the budget
pass, and may then be evicted.
