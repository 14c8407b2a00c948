# rollouts-8: a take-over gave a gap to a player who was being sent a replay

**Found by** a model that tested deploys and upgrades.

**How it showed.** A player on 800 kbit/s had a gap after 95 to 97 of 150 messages.

**Cause.** The successor reset each room's stream, and with it the rest of the replay. That had meanwhile left the history.

**Fix.** The stream is finished behind the bytes that it has taken. Every client already reads a FIN with no END as "join again". [The seat is kept](trails-6-left-at-a-deploy.md), and a kept seat's history does not age, so what follows the replay is still there.
To pass the seat itself, with its position, would spare the second join. But it needs a new record in the take-over, which 0.3.0 could not read.

**Test.** `a_replay_that_is_under_way_passes_a_take_over`. It failed on 0.3.0.

**Cost.** The phone joins again only once it has read those bytes, so its own messages wait for as long.
