# A dead gateway's matches can take over 3 s to meet again (K77): rarer, and open

**Found by** the model that [measured the failover](../failover.md).

**How it showed.** 23% of matches at 2% loss with the default threshold of 1 s, and under 1% on a clean path.

**Cause.** A keep-alive of 1 s, the threshold, the random wait of up to 500 ms, the handshake and the standby come to nearly 3 s. A dial
assumed a round trip of 150 ms, so one lost packet added 450.

**Fix.** A dial beside a silent connection assumes that connection's round trip, from 50 to 150 ms.

| At 2% loss | Before | After |
|---|---|---|
| Scripted, 4,000 phones at 20 to 80 ms: later than 2.8 s, and than 3 s | 24 and 7 | 6 and 0 |
| Four gateways of 3,000 Harbor phones at 40 ms, one run each on a busy host: matches within 3 s, of 266 | 79% | 97% |
| The worst of those | 3.6 s | 3.3 s |

**What is left.** Random loss has no bound, and the fixed terms leave 0.3 s. Each guards something else: shortening it dials in more tunnels, or has a dead gateway's phones arrive together.

**Test.** `the_phones_of_a_dead_server_meet_again_within_three_seconds_on_a_lossy_path`, which failed before. The case `parted-matches` is for the rest.

**Cost.** A dial that gets no answer repeats its first packet once more within its 2 s.
