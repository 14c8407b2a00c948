# A kept scrape connection read 0 connections after a deploy

**Found.** By a tester of deploys. Prometheus keeps its TCP connection, and the old process answered on it for its last second.

**Cause.** The page was true of that process, and the scraper asked about the gateway.

**Fix.** A process that has been replaced answers `/metrics` with 307 and `Connection: close`. It has closed its listener, so the scraper's next
connection reaches the successor. It asks whether it was replaced after it has written the page, and in a freeze it waits for the outcome.

**Rejected.** The last page from before the freeze, as first planned: it is stale, and writing it lengthens each attempt. Closing kept
connections at the commit: a request that crosses the close fails, and `twenty_take_overs_in_a_row_fail_no_handshake_and_no_scrape` forbids that.
The probes are not redirected. Their answers are still true, and some balancers take only 200.

**Test.** `a_scrape_connection_that_is_kept_through_a_take_over_never_reads_no_connections`, which now demands the true count.
