# A drain cut uploads over slow links (moves-1, moves-2, moves-3)

**Found by** a model that tested the [fix of lines-1](lines-1-match-holds-the-drain.md) on real processes. In each case the server had written on the stream.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| moves-1 | One `send_all` of 250 KB at 200 kbit/s was cut in 19 of 20 runs. | On a slow link our sender's packets hold 500 to 1,020 bytes, and a transfer needed a frame of 1,100. | A frame of 300 bytes is enough. |
| moves-2, a regression | quinn's uploads at 96 kbit/s were cut in up to 22 of 30. | Repairs no longer counted, and such a link carries little else for a second after slow start. | They count again. A stream with a gap is also served until that is filled. |
| moves-3 | Ticks of 5,000 bytes every 16 ms held the drain until its deadline. | Their rate is a transfer's. | None, since it would cut fast transfers on such streams. The manual names the rate. |

**Wrong guess.** That a group's member only sends messages. It may as well upload a file for the others. Only a stream's own request for early repeats exempts it now, and the gateway makes that for its rooms.

**Tests**, in `moorline-core/tests/faults/drained_transfers.rs`. `an_upload_over_a_slow_link_finishes_…` had 5 of its 21 uploads cut before, and `an_upload_that_waits_for_a_repair_finishes` and
`a_members_slow_upload_finishes` failed. The last replaces a test that demanded the opposite. In the finder's four cases that had cuts, all 90 uploads now came whole, in one run each.

**Cost.** Inputs of 300 bytes or more, on a stream that has not asked for early repeats, hold a drain until its deadline. So does a phone that vanishes and leaves a gap.
