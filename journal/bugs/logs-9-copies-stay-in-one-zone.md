# logs-9: for 15 s after init, every log stayed within one zone

**Found by** a model that tested the replicated logs and raw groups.

**How it showed.** Three gateways of one zone were joined by four of two others. All were ready, yet the first zone had every copy, and its loss ended every room.

**Cause.** The founding counted as an overload, and an overload put off every move, even between zones.

**Fix.** A log within one zone is a repair, which nothing puts off and which `/readyz` awaits.

**Test.** `an_overload_keeps_no_log_within_one_zone` in `moorline-log/tests/planner.rs`.

**Cost.** The first gateway of a second zone takes a copy of every shard before it is ready.
