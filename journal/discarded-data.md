# Data that nobody will read

After a stop, a dropped reader or a close, the peer's data keeps coming. Three things must hold, and they pull against each other:

1. Its sender is never told that it was delivered.
2. The peer is not made to give up what this end is still delivering. Many answer STOP_SENDING by abandoning both halves.
3. The peer can go on writing, since an echo reads only then.

| Option | Outcome |
|---|---|
| Refuse it, and stop the stream after 500 ms | The release. It broke 2 in every close that an outage held up. |
| Count those 500 ms from the last progress | Not built. A slow reader, or an uplink that is cut one way, looks the same as a deadlock. |
| Acknowledge all but the packet with the stream's highest byte | Built, and taken out within the hour. It keeps all three on paper, but that packet is a loss to the peer's congestion control, again and again, with whatever shares it. [Six bugs](bug-closes-1-to-6-withheld-acks.md). |
| Acknowledge it, with a warning ahead of each ACK in the same packet | Kept. Frames are applied in order, so no ACK overtakes the news. |

The warning is the STOP_SENDING itself, where one may go. Otherwise it is a **notice**: MAX_STREAM_DATA with a limit of 0, which every stack must
ignore (RFC 9000 4.1). A Moorline sender that has had one confirms no close. If it is closing too, it gives that stream up, and if it is
holding back its own stop, it sends that. So two ends that both wait find out in a round trip, with no timer. Warnings leave no record and
pass the congestion window, as the ACK that they ride with does.

| The reader | New bytes | The FIN |
|---|---|---|
| has stopped, or was dropped with nothing finished on its way | Acknowledged behind the stop | The same |
| was dropped, and its finished half is on its way | Acknowledged behind a notice, and credited | Unacknowledged |
| is closing, and waits only for ACKs | Unacknowledged | Unacknowledged |
| is closing gracefully, and waits for credit | Acknowledged behind a notice, and credited | Unacknowledged while that stream's own half is on its way, and then acknowledged behind a stop |

A dropped reader's stop goes early in two cases, since the peer may be waiting for us before it reads: its FIN has been refused for a second and
four round trips, or it has sent 64 frames after giving no credit for 2 s. A peer that abandons both halves then loses the rest of ours, with an
error at both ends. There is no telling it from one that is only slow.

**What it costs.** A peer that finishes its answer early has that packet refused for up to that second, which slows its other streams. If the
repeats fill its window they stall for that second, as seed 204517 showed, and under CUBIC a download of 0.18 s took 2.2 s (an expected failure in `given_up.rs`). Sending the stop at once would cure that, and lose data in its place. A peer of an
earlier release ignores the notice, so its `close` can confirm an unfinished stream's bytes in the second and fourth rows. Its own close still
stops streams. Against such a peer's drain, two closing ends wait for `close_timeout`.

A stop that has gone ahead of a FIN's ACK stays a stop. At first a later `finish` turned it back into a notice, and seed 7844 had a false confirmation.
The planted bugs `close-stops-streams`, `dropped-reader-stops-at-once` and `stopped-data-acknowledged` are caught within 1, 1 and 67 seeds.

The stop's state and the warnings are appended to a connection's record, where an earlier release skips them. Without that, one seed in 20,000 had a
successor acknowledge what its predecessor had refused.
