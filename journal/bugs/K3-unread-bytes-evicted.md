# K3: the memory budget discarded bytes that were acknowledged and unread

**Found by.** The manual had it as a limit. The simulator's rooms found the worse case.

**How it showed.** Past the whole budget, the largest unread stream was stopped and its bytes freed, although a close of its
sender could say `Ok`. And past only five eighths, a room's member that paused in reading lost the messages that it had sent.

**Cause.** Eviction chose the larger half of a stream, whatever was in it.

**Fix.** No byte that an application could read is discarded for memory. A peer that does not read loses the half that waits for it, and the
application decides about its requests. Readable bytes that must go end their connection and not their stream, since that offers them once more,
and the handles keep them. A stream is stopped only if all that it holds is behind a gap.

Half messages were the last exception: past three quarters they went after 5 s, so that they could not keep newcomers out. Now they stay, and
are left out of the sum by which newcomers are refused. Past fifteen sixteenths their connections end, ahead of anybody else's.

**Rejected, and wrong guesses.** Ending those connections at three quarters keeps the bytes too, but costs a paused handler its connection
while there is room. Offering a stopped stream's bytes in `on_read_failed` is a new duty that no existing handler has. We also slowed senders by
refusing their packets, and [had to take that out](redeploys-1-2-refusal-wedges.md).

**Slowing senders by credit (open).** Credit cannot be taken back (RFC 9000 4.1), and a new connection has 256 streams of 32 KiB. So only the
connection's own credit could bind, which is what `receive_limit` does. We tried a limit of 160,000 bytes on a budget of 200,000, with a paused handler:

| Connections | Outcome |
|---|---|
| One | Nothing ended, but 10 bytes on a sibling stream waited for all of the 20 s watched, against P5 |
| Two | The budget was passed, and a connection ended as before |

To hold for every number of connections, their credits must add up to the budget. For the default 2 million in 1 GiB that is 537 bytes each,
under half a packet. So a receiver can stall siblings, starve every upload, or overcommit and have a last resort. The default stays the third. A
limit that follows the free memory was not built: it would help only a few large connections, and stall their siblings in the same way.

**Tests.** `a_handler_that_pauses_keeps_what_a_silent_peer_has_sent` and its neighbours in `moorline-core/tests/streams/pressure.rs`, and
`half_messages_whose_room_is_needed_…` and `bytes_ahead_of_a_gap_…` in `tests/faults/deaf_peers.rs`. `P1 false confirmation` no longer excuses an evicted
stream. `senders_wait_before_any_unread_byte_goes_for_memory` is expected to fail.

**Cost.** The last resort costs a connection, where it cost a stream, also for an old gap behind unread bytes. Half messages can keep the endpoint
under pressure, at up to fifteen sixteenths of its budget, where they were cut back to three quarters. Not measured on the hot path.
