# A record waited a round trip for its link's window, and the phone timed out

**Found by** an evacuation with links 3.5 s behind and an idle timeout of 6 s, which failed after "Move connections in batches, and towards gateways that have time".
That commit changed the test to 6 s and 120 s. The old case is back beside it, as `an_evacuation_loses_nobody_although_the_links_are_over_half_the_idle_timeout_behind`.

**Cause.** A record carries its members' unconfirmed messages, which were 24 KB after a round trip of 7 s. It went on a link that had been idle, and
an initial congestion window is 12 KB. The rest waited for an ACK, so the record took 10.5 s instead of 3.5 s, in which the phone heard nothing. That commit also changed how targets are drawn,
which is the likely reason that the test had passed before.

| option | why not |
|---|---|
| A larger initial window for links | It changes every link's bursts, and does not help after a loss. |
| Leave the unconfirmed messages out | If the source then dies, the member's later messages follow a gap. |
| Stay until the record is short | A member that keeps publishing would be drained. |
| **Stay, and open the window with padding** | Built. The others were not. |

A connection stays while its record, with the unanswered ones ahead of it, would wait for the window for over half the idle timeout. As much padding goes
in its place, and it is tried again once that has arrived. With a round trip of 1 ms and a timeout of 30 s, that takes 180 MB of records, so a sound link is hardly ever padded.

At first the measure left out the link's other channels. When two more frames shifted the test's timing, a record of 72 KB went behind 142 KB of rooms' messages in a window of 164 KB, and its phone timed out.
It now counts all that the link holds.

**What is left.** The measure is the gateway's idle timeout, not a shorter one of the phone's. A link that is a whole idle timeout behind still times its movers out.
