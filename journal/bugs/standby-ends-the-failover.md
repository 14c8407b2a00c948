# A candidate that waited behind a drain ended the failover

**Found** on real processes. A phone took 6 s to finish its stream in a drain. The next server sent a greeting, and closed with code 9 any
connection that had not logged in within its time. The phone was given that connection, got the 9 at once, and never dialled again. 0.1.0 dials
only after the close, so it did not have this.

**Cause.** A candidate acknowledges no stream data, since it may be dismissed. That was made for the two round trips beside a silent
server, and the drain's notice stretched it to the length of a drain. So the server's `close` waited for the greeting's ACK, which came when the candidate was taken up, and
the close then counted as the server's last word. Meanwhile the server repeated its greeting without end: five packets every 160 ms on a path of 20 ms. A candidate also held
the next server's own drain.

| Option | Outcome |
|---|---|
| Dismiss a candidate whose server sends data | Not built. A server that is silent and has a login timeout can still close just as the candidate is taken up. |
| Dial again after any close of a connection that has stood by | Not built. It would disobey a real "go away". |
| Renew the candidate every 2 s | Not built. That is twelve handshakes for each slow phone, at the fleet's busiest time. |
| **It waits for `dial_timeout`, and is then dismissed** | A server must already allow that long for a handshake. |

**Cost.** A phone that needs over 2 s to finish dials after the close, as in 0.1.0. One in a match is closed after a second, and keeps the gain.
A server whose login timeout is under 2 s can still meet this.

**Tests.** `a_candidate_that_waits_behind_a_long_drain_…` failed before. `a_drains_notice_has_the_next_server_ready_…` had demanded that a candidate wait for 41 s, and now
demands 2 s. The new test has the 40 s in which nothing is cut.
