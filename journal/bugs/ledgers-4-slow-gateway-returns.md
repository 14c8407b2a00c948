# ledgers-4: a gateway behind a slow link holds up rooms whenever it is recruited again

**Open.**

**Found by** a model that checked a record of rooms under faults.

**How it shows.** One of three gateways has a link of 3 Mbit/s, beside rooms of 7 Mbit/s. It is benched, and later recruited again. Quiet rooms between the other two then wait 8 to 15 s.

**Cause.** Quiet shards await it at once, and their entries queue behind the loud shards' snapshots. A snapshot that moves excuses the lateness.

**What was weighed.** Neither was built.

- End the excuse once a shard that awaits the recruit has stalled. The queues hold 1 to 3 MiB, so below about 15 Mbit/s a restarted gateway would be benched in each attempt, and never be ready.
- Give snapshots a window that follows the link's delay, so that they leave room for entries. That is the cure. Shards that wait for their recruit must be exempt, and the window must be shared by a gateway's 16 nodes.

**Test.** `known_issue_a_long_snapshot_on_a_slow_link_holds_up_other_shards_and_excuses_that` in `moorline-log/tests/nodes.rs` is expected to fail.
