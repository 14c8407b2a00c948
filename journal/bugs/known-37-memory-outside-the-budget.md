# Long handshakes and parts of long messages were outside the budget

**Found by** models that reviewed the limits and the cluster's links.

**How it showed.** A stranger's unfinished handshakes could take up to 250 KB each, and a part of a cluster's long message megabytes, while the budget counted nothing.

**Cause.** A connection counted only its streams. A room counted only whole messages.

**Fix.** An incoming handshake counts what its peer's bytes take, once that is over 16 KiB. What TLS has read counts double, which is an estimate. Past five eighths of the budget such
handshakes are refused, before anything else goes. A link's unfinished frame is charged.

We first charged the links' streams, which do not hold those parts, and took that back. They and a move's pieces are still not counted.

**Tests.** `long_unfinished_handshakes_count_against_the_budget_and_make_way_for_newcomers` and `its_home_counts_the_part_that_has_arrived`. Both failed before.

**Cost.** Past five eighths, a client with a certificate chain of over about 4 KB may be refused. Not timed.

## Ordinary handshakes

**Cause.** Only `handshakes_max` bounded them, so by default they could take 192 MiB beside any budget. In the marks they would have let a flood slow and end established streams.

**Fix.** They count against newcomers alone. Their places are as many as fit into what is left of the budget, and Retry and the 3 s for old handshakes follow from that number as before. 512 always fit on each worker, or a small budget
would let a trickle keep everybody out. The default budget has room for all 16,384 until it refuses everybody.

**What failed.** We first added them to `held_bytes` too, as the expected failure had asked. That figure then no longer told which marks were passed, which operators and `long_unfinished_handshakes_…` rely on.

**Test.** `abandoned_handshakes_count_against_the_memory_budget` now weighs the heap, and no longer reads that metric. With 17.8 MB of the budget left, 2,491 handshakes took 25.5 MB without the limit, and 1,450 take 14.8 with it.

**Cost.** Under 768 MiB a rush can meet Retry and refusal sooner, and a smaller flood from proved addresses takes all places. 64 MiB holds at most 5,461. Each Initial reads the workers' usage twice more. Not timed.

**What is left.** Streams may grow into the memory that handshakes have, for as long as those last. A server's chain of over about 5 KB probably takes a handshake past 12 KiB.
