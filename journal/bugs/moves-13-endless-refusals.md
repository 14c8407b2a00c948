# A full gateway invited and refused the same phones for ever

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 2,309 refusals in 30 s each restarted a phone's tasks, so their ticks of 1 s never came.

**Cause.** Inviting did not ask for room, and nobody remembered a refusal.

**Fix.** A full gateway neither invites nor [grants](../places-are-granted.md). After any other refusal a connection does not follow its packets for 2 s, and twice as long each time, up to 5 minutes.

**Test.** `no_connection_follows_its_packets_to_a_gateway_that_has_no_room` had 109 refusals before. `a_connection_that_is_refused_again_and_again_follows_its_packets_ever_more_seldom` failed too.

**Its script** had no refusal, and every tick came within 1.0 s.

**Cost.** A connection that was refused by chance is forwarded for 2 s more.
