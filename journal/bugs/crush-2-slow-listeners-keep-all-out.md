# Six slow listeners kept every newcomer out

**Found by** a model that stressed gateways from outside.

**How it showed.** They held 864 MB of logs while they read 40 KB/s, and 0 of 100 newcomers got in.

**Cause.** Lag counted only against another member, and past the bound one byte a review was progress.

**Fix.** Past five eighths of the budget every member must take a sixteenth of its lag in 3 s, or in 9 s on a slow path: [the design](../slow-beside-a-real-member.md).

**Test.** `a_listener_that_trails_nobody_and_hardly_reads_cannot_keep_incoming_connections_out`, which failed before.

**Script.** That of crush-2 passed 1 of 1, and its control passed 1 of 1.

**Cost.** While memory is that short, a lone member with 16 MiB to get needs a path of about 120 KB/s. Not timed.
