# A match with large messages holds a drain until its deadline (lines-1, partly fixed)

**Found by** a model that tested the clients and the gateway's drain. Both parts were the price of two fixes:
[a piece that is larger than a message counts as a transfer](handles-3-drain-cuts-transfers.md), and [a close is repeated until it is answered](K10-missed-drain-close.md).

| 20 phones of the real program, a deadline of 15 s | Exit before | After | Cause | Fix |
|---|---|---|---|---|
| Ticks of 1,300 bytes | 15.3 s | 1.5 s | Their size | A stream that has asked for early repeats carries messages. The gateway asks for its ticks. |
| Messages of 1,150 bytes to a room | 15.3 s | 2.2 s | Their size | The gateway asks for its rooms too. |
| 400 bytes to a room, with 5% loss | 11.4 s | 1.6 s | A repair gathers messages into one full frame. | The same. |
| ddf82da's, which do not answer a close | 11.2 s | 2.0 s | Such a phone does reset the repeats. But they went to a client's first ID, which has no token. | The close goes to an ID that has one. |

Each is one run. ddf82da's phones shared their ports. With an address each, that program is deaf once a phone has ended, which is a phone that has vanished.

The first fix also exempted repairs, and all that a group's member sends. Both [cut uploads, and were undone](moves-1-2-drain-cuts-slow-uploads.md).

**What stays, and why no fix can be complete.** Ticks of 1,300 bytes and a download that is posted at the same times are the same calls and the same packets until
the download ends. So a rule that lets one go after a second cuts the other, and the same holds below 1,200 bytes. Only the application knows, and the rule now
uses all that the existing calls say. A phone that has vanished is likewise the same as one in an outage, which the repeats are for.

| Option, not built | Why not |
|---|---|
| A larger piece, such as two packets | It only moves the line, and cuts the transfers below it. |
| Two full frames close together | An upload over a slow link brings them one at a time. |
| Traffic both ways is a match | It cuts an upload whose pieces are each answered, and a download beside a match. |
| Close the doubtful ones at the drain's rate, before the deadline | It cuts slow transfers that had time to finish. |

**Tests.** In `moorline-core/tests/faults/drained_transfers.rs`, `large_messages_of_a_stream_that_has_asked_…` and
`a_phone_that_hears_its_close_and_does_not_answer_…` failed before. The gateway has
`ticks_that_are_larger_than_a_packet_do_not_hold_a_drain`. `ticks_that_are_larger_than_a_packet_hold_the_close_…` and `small_inputs_that_are_repaired_together_…` are expected to fail.

**Cost.** A slow transfer on a stream that has asked for early repeats, gets one second, as at ddf82da. A drain's close spends one of the phone's spare IDs.
