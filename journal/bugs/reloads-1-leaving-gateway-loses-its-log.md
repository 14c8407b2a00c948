# reloads-1: on a busy host, a gateway that had handed over lost its last log lines

**Found by** us, by running the take-over tests on starved cores.

**How it showed.** With 96 test threads and six busy loops on three cores, two tests of reloads failed in 5 runs of 6. The old process had passed a SIGHUP on, and never logged that. "reload refused, so send SIGHUP to the
new process" would have been lost in the same way.

**Cause.** It put all of its threads at nice 19 for its last second, the log's and those that answer signals and scrapes among them. The log's queue is given up a second after the end.

**Fix.** Those threads keep their priority. The main thread gives way once the second is over.

**Test.** `a_gateway_that_has_handed_over_keeps_the_priority_of_its_signals_and_its_log` failed without the fix.

**Cost.** None seen. Those threads are idle unless there is a reload, a scrape or a line to write.
