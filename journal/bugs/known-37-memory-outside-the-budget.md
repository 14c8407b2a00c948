# Long handshakes and parts of long messages were outside the budget

**Found by** models that reviewed the limits and the cluster's links.

**How it showed.** A stranger's unfinished handshakes could take up to 250 KB each, and a part of a cluster's long message megabytes, while the budget counted nothing.

**Cause.** A connection counted only its streams. A room counted only whole messages.

**Fix.** An incoming handshake counts what its peer's bytes take, once that is over 16 KiB. What TLS has read counts double, which is an estimate. Past five eighths of the budget such
handshakes are refused, before anything else goes. Ordinary ones stay uncounted, or a flood of them would slow established streams. A link's unfinished frame is charged.

We first charged the links' streams, which do not hold those parts, and took that back. They and a move's pieces are still not counted.

**Tests.** `long_unfinished_handshakes_count_against_the_budget_and_make_way_for_newcomers` and `its_home_counts_the_part_that_has_arrived`. Both failed before. `abandoned_handshakes_count_against_the_memory_budget` is expected to fail.

**Cost.** Past five eighths, a client with a certificate chain of over about 4 KB may be refused. Not timed.
