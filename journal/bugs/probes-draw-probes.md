# On a round trip of over 1.5 s an idle connection kept probing

**Cause.** A probe leaves after 1.5 s at most, whatever the estimate, so that a wrong one cannot hold up a stream. On such a path each probe was itself overdue before its ACK came.

**Fix.** The cap does not apply while nothing in flight would be repaired and an ACK has come since the last send. No stream can be waiting then, and the next send brings the cap back.

**Not chosen.** A cap of at least the least round trip: a handshake that was held up can make that seconds long, which is the case that the cap is for.

**Test.** `an_idle_connection_goes_quiet_on_a_round_trip_of_two_seconds`, which was expected to fail.
