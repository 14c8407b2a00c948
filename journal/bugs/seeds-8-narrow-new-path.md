# A new address on a narrow path was challenged for two days (seeds-8)

**Found by** the simulator (seed 3200086290 at `494f3d9`, `P5 livelock`), and traced by a model.

**Cause.** The client's padded responses were too large for its path, and its small ACKs arrived. The server waited two idle timeouts, here two days, with some ten packets a second each way.
[The minute's limit](seeds-2-narrow-paths.md) counted ACKs only while a stream was stuck.

**Fix.** 200 acknowledged challenges with no response rule an outage out too.

**Test.** `a_new_address_whose_path_carries_only_small_packets_…` in `moorline-core/tests/faults/narrow_paths.rs` failed before.
`a_peer_that_keeps_retiring_the_id_lent_to_a_route_…` played such a client for 80 s. It now has the same 2,000 rounds of two round trips on a path half as long.

**Cost.** One byte for each change of path. The count does not pass a take-over, and nor does its time.
