# A connection had no tap after a take-over (seeds-4)

**Found by** a model that read the take-over's tests.

**How it showed.** A qlog ended at a deploy. And `check_packet_numbers`, which shows that no packet number is used twice, saw only the packets of connections that a process had accepted itself.

**Fix.** At the commit, each connection gets a tap from `TapFactory::resume`. Its original ID is not in the record, so the trace is named by the ID that its client sends to, and by the time.

**Rejected.** Opening the tap as the record is loaded. That happens for every copy, and a copy must have no outside effect.

**Tests.** `check_packet_numbers` now fails on a packet that no tap saw, and four tests did so before the fix. With it they show that no number was in fact used twice.
`a_connection_that_was_taken_over_has_a_trace_beside_its_predecessors` covers the file's name.

**Cost.** None without taps. With qlog, the commit opens a trace for each connection. Not measured.
