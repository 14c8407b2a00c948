# Data that nobody will read

This is the design of 0.1.0. [Which ACKs are still withheld](withheld-acks.md) has what changed since.

After a stop, a dropped reader or a close, the peer's data keeps coming. Three things must hold, and they pull against each other:

1. Its sender is never told that it was delivered.
2. The peer is not made to give up what this end is still delivering. Many answer STOP_SENDING by abandoning both halves.
3. The peer can go on writing, since an echo reads only then.

| Option | Outcome |
|---|---|
| Refuse it, and stop the stream after 500 ms | The release. It broke 2 in every close that an outage held up. |
| Count those 500 ms from the last progress | Not built. A slow reader, or an uplink that is cut one way, looks the same as a deadlock. |
| Acknowledge all but the packet with the stream's highest byte | Built, and taken out within the hour. It keeps all three on paper, but that packet is a loss to the peer's congestion control, again and again, with whatever shares it. [Six bugs](bugs/closes-1-to-6-withheld-acks.md). |
| Acknowledge it, with a warning ahead of each ACK in the same packet | Kept. Frames are applied in order, so no ACK overtakes the news. |

The warning is the STOP_SENDING itself, where one may go. Otherwise it is a **notice**: MAX_STREAM_DATA with a limit of 0, which every stack must
ignore (RFC 9000 4.1). A Moorline sender that has had one confirms no close. If it is closing too, it gives that stream up, and if it is
holding back its own stop, it sends that. So two ends that both wait find out in a round trip, with no timer. Warnings are never in flight, and
pass the congestion window, as the ACK that they ride with does.

A notice cannot keep a FIN's ACK from confirming its stream. At first that ACK was withheld, which was a loss to the peer each time. Now two ends of this
release say by a transport parameter that they **heed warnings**. Such a peer is stopped at once, with a **caveat** directly ahead of the stop, and does the
waiting itself.

The caveat is a MAX_DATA of 0. The sender's application hears of the stop once the stream's other half has arrived, or has lain unread for 2 s. A second
caveat, for a closing end, [was undone](bugs/K90-closing-peer-refuses.md).

| The reader | New bytes | The FIN | From any other stack |
|---|---|---|---|
| has stopped, or was dropped with nothing finished on its way | Acknowledged behind the stop | The same | The FIN is acknowledged once the stop has been |
| was dropped, and its finished half is on its way | Acknowledged behind a notice, and credited | Behind an early stop | The FIN is refused for a second and four round trips, and then stopped |
| is closing, and waits only for ACKs | Unacknowledged | Unacknowledged | The same |
| is closing gracefully, and waits for credit | Behind a notice, and credited | Unacknowledged while that stream's own half is on its way, and then behind a stop | The FIN then waits for the stop's ACK |

| Other ways to tell the sender | Why not |
|---|---|
| A notice alone, after which it ignores the FIN's ACK | ddf82da can take the connection back, and would confirm the stream. It ignores a caveat, but heeds the stop. |
| No parameter: it forgives the loss of a packet that it knows was refused | The packet still fills its window for a round trip, so the deadline stays broken. |
| A frame type of our own | It would end the connection after such a take-over. |

A dropped reader's stop also goes, plainly, once the peer has sent 64 frames after giving no credit for 2 s.

**A reader that pauses for 2 s cannot be spared.** It does just what a peer does that awaits its answer's outcome before it reads. That one must be told, or
it hangs, and `Ok` would be false. So both hear of the stop, and one that then abandons both halves loses the rest of ours, with an error at both ends. A longer
wait only moves the line. Two tests in `given_up.rs` play the same peer: one passes, and one is expected to fail.

**What it costs.** Another stack that finishes its answer early has that packet refused for up to a second, which slows its other streams. Under CUBIC a download
of 0.18 s took 2.2 s. ddf82da ignores the notice, so its `close` can confirm an unfinished stream's bytes in the second and fourth rows. Its own close still stops streams. Against its drain, two closing ends wait for `close_timeout`.

Where our half has all been sent, ACKs stop short of another stack's refused FIN, since the stop is only two round trips off. Without that, a server that answered
small requests and dropped their readers cut a quinn phone's upload to a fiftieth (cuts-7, found by a model that tested this design).

**Two confirmations that a reader cannot prevent.** Both were repeated, and have tests that are expected to fail.

| Sender | What it says | Why our end cannot mend it |
|---|---|---|
| ddf82da, in the second and fourth rows | `close` was `Ok` 5 times of 5, where this release's was an error | It says so as soon as the bytes are acknowledged. A stop ahead of that makes its gateway [give up our half](bugs/record-2-close-stops-streams.md). Refusing them [livelocks an echo](bugs/closes-1-to-6-withheld-acks.md). |
| quinn, if `stopped()` is first called after the FIN's ACK | `None` | It sends no reset for a stream that it has finished, and forgets the stream at that ACK. Without the ACK it repeats the FIN for as long as the stream is held, and each repeat is a loss. |

At most [56 stops](bugs/callers-1-many-stops-deadlock-acks.md) go ahead of an ACK. A [slow reader](bugs/cuts-9-slow-readers-count-as-paused.md) is not a paused one.

A stop that has gone ahead of a FIN's ACK stays a stop. At first a later `finish` turned it back into a notice, and seed 7844 had a false confirmation.
Three seeds in seven play one end or both as another stack, so that the simulator still reaches the last column.

The stop's state, the warnings, the caveat and the parameter are appended to a connection's record, where an earlier release skips them. Without that, one seed in
20,000 had a successor acknowledge what its predecessor had refused.

## A take-over back to ddf82da

It skips the warnings in a record. If it takes a connection back while a dropped reader's stop is lost, it confirms what was discarded (cuts-8). We tried three
cures on real processes, one run each.

| What the record says | The phone's `delivered` |
|---|---|
| The discarded packets never came | `Ok`. The phone repeats its FIN, and ddf82da sends no stop once it knows a stream's size. |
| Nor is the stream's size known | `Ok`. The repeat brings the size before the stop gets through. |
| Also that the stream was evicted, so that a FIN ends the connection | An error, and the connection is lost |

That is ddf82da's own fault with any lost stop ([K2](bugs/K2-close-crosses-stop.md)), and it returns with that release. The third cure was not kept: a take-over back must
keep every connection, and each FIN that was crossing a stop would cost one. What worked was [not to commit until the peer knows](bugs/cuts-8-roll-back-confirms-discarded-bytes.md).
