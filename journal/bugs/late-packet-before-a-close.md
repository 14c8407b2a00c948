# The ACK beside a close did not count for a packet that had been taken for lost

**Found** on real processes, [once in some 2,600 drained connections](drain-closes-on-the-last-fin.md). The server read a phone's last stream whole, and the phone got the connection's error for it.

**Cause.** The server reports a gap, and the phone declares that packet lost, forgets it and repeats its bytes. Then the original arrives, the stream ends and the drain closes. The repeat meets a closed connection.

*Wrong guess:* that the close lacked an ACK, or was applied ahead of it. The ACK is there, comes first and covers the late packet. The phone no longer knew what that packet had held.

**Fix.** A client keeps the numbers and ranges of the STREAM frames that it gives up, for loss or for a change of path, until all its streams' data is acknowledged. The ACK beside an application's close counts for them too.
The server is unchanged, so a drain takes no longer. No discarded byte is confirmed by it: the ACK means what it would have meant for a packet still in flight, and the stops and notices ahead of it have been applied.

| Option | Verdict |
|---|---|
| Honour a late ACK beside a close | Chosen. It changes no packet before the close. |
| Honour every late ACK | It would save some repeats, but searches the record at each ACK and changes what lossy connections send. Not built. |
| Keep the record only after a drain's notice | The notice can be lost, or come after the loss. |
| Stay one probe timeout after the last stream | It would help other stacks, but slows each close, and fails if the repeat is lost or late. Not built. |

**Tests.** `the_last_upload_is_confirmed_although_its_first_packet_comes_last` was an expected failure, and passes. `the_ack_beside_a_close_does_not_confirm_a_packet_that_never_came` guards the other side.
The run on real processes was not repeated.

## The second fix: the reader waits

The first fix was in our client, so a server, a phone on 0.1.0 or another stack could still get the error. A scripted server showed it at the first try.
Only the end that closes can help all senders, so it now stays for the repeat.

**Fix.** When a packet comes behind a later one and brings new stream data, the reader notes those ranges. A `close` or a drain's close waits, within its own deadline, until packets
that are not late have repeated them. A sender that did not take the packet for lost repeats nothing, so the wait also ends after the closing period (three probe timeouts) plus our ACK delay.
Past 32 ranges, and after a take-over or a move to another gateway, only that time counts. An `abort` does not wait, and neither does a close with no such packet just before it.

| Option | Verdict |
|---|---|
| Wait for the repeat, or for a time | Chosen. It needs nothing from the sender, and covers a repeat that is lost. |
| Always wait for that time after a late packet | Built first ("Hold a close for a fixed time after a late packet"). Two fault tests failed on their times. One was a surprise: packets that are kept until a lost Finished comes are read out of order, and with no sample of the round trip the drain then waited over a second. |
| Send a PING, and close once it is acknowledged | It shows that our ACK has arrived, but that ACK names the forgotten packet. The repeat may be behind the sender's pacer, or lost, and the answer passes it. Not built. |
| Drop a packet whose gap has been reported | Exact, but we cannot know that a close will follow, and doing it always turns reordering into loss. Not built. |

The client's record stays, for servers that do not wait, and for packets that it gives up when it changes path.

**Tests.** `a_close_waits_for_the_repeat_of_a_late_packet_even_if_that_is_lost_once` and `a_drain_waits_for_the_repeat_of_a_late_packet` failed before. No other stack was run.

**What remains** is what any close has: if the path loses everything for three probe timeouts just then, the sender gets an error for a stream that arrived.
