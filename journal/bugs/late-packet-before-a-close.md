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

**What remains.** A phone on 0.1.0, or on another stack that forgets lost packets, can still get the error, and no test shows that. Only the wait would help those, best taken only after a late packet.
The record holds the newest 256 frames, so a packet that is passed by more losses than that is not confirmed. A server keeps no record, so its own streams can meet the same at a client's close.
