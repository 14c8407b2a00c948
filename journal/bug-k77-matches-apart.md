# A dead gateway's matches can take over 3 s to meet again (K77): open

**Found by** the model that [measured the failover](failover.md).

**How it shows.** 23% of matches at 2% loss with the default threshold of 1 s, 2% with 500 ms, and under 1% on a clean path.

**Cause.** A keep-alive of 1 s, the threshold, the random wait of up to 500 ms, the handshake and the standby come to nearly 3 s. One lost packet adds a probe timeout.

**Not fixed, and no change was tried.** Each term guards something else: shortening it dials in more tunnels, or has a dead gateway's phones arrive together.

**Test.** `the_phones_of_a_dead_server_meet_again_within_three_seconds_on_a_lossy_path`, expected to fail.
