# logs-2: a recruit behind a slow link never caught up, and its leader grew without bound

**Found by** a model that tested the replicated logs and raw groups.

**How it showed.** Two phones uploaded into one room, and a restarted gateway's link had 30 Mbit/s. In 42 s the leader held 258 MiB of a budget of 32, and the recruit was never ready.

**Cause.** Commits ignored a recruit until it had caught up, but the log was kept for it.

**Fix.** A leader applies at most 4 MiB beyond what its recruit has been sent, and half a byte more for each byte that the recruit takes. So the recruit gains on any flood, and the room goes on at half of the link's pace. To apply nothing until it has caught up would stop the shard for a whole snapshot. A recruit that takes nothing for a second slows nobody, and begins again once it is 8 MiB behind.

**Test.** `a_recruit_behind_a_slow_link_gains_on_a_flood_which_goes_on_meanwhile` in `moorline-log/tests/nodes.rs`.

**Cost.** A flood is slowed while its shard has a recruit.
