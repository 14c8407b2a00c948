# recorded-5: a successor exited on the metrics port of a dying gateway

**Found.** By a model that checked a record of requests against the promises: in about one of ten kills beside a busy loop, nobody served.

**Cause.** A start waited for a dead process's UDP port, and bound its TCP listeners once.

**Fix.** It waits a second for those too.

**Test.** `a_start_waits_for_a_tcp_port_that_a_dying_predecessor_has_yet_to_close`.

**Cost.** A port that really is taken is reported a second later.
