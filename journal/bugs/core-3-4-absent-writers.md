# Room that was kept for absent writers idled the path (core-3, core-4)

**Found by** a model that tested the core's fixes. [Turns](../turns-in-0.1.0.md) had caused both. Two more came from seeds that failed `P5 stall`.

| How it showed | Cause | Fix |
|---|---|---|
| A `send` after a short `try_send` was not woken for 15 s on an idle path (core-3). | The owner had been asked once already, and still took the writer for a poller, which waits for parking. | A writer that turns from polling to waiting asks again. |
| Pollers that had stopped kept that parking, 1.1 s each. | Only a lack of credit brought the roll call. | A lack of parking does too. |
| Behind 120 cancelled sends, a stream waited up to 2.9 s (core-4). | Each kept its turn for 100 ms, and nothing bounded the sum. | Once more room has gone unused than can be parked, turns wait only 2 ms for the next 1.1 s. So the path idles for 100 ms in 1.2 s at most. |
| Beside 120 writers that come and go, a download had 2.6 of 11.4 MB. | A third of the window stayed idle, so it never counted as full, and never grew. | Parked room counts as in use. It now has 8.2 MB. |
| Under a small connection window all streams stalled for 1.1 s. | A parked third and the quarter that is kept back left the peer no reason to give more. A window of one byte was parked whole. | Parked room lies within that quarter. |

**Rejected.**
- A guard in each future that says when it is dropped: it cannot see a cancelled `write_all`, or a handler.
- Waking all writers to ask who is still there. It cures one burst of cancellations and not a steady flow of them, and a game that reads its events once a frame would look absent each time.
- A short wait always. Writers that are all a frame late would lose their even shares.

**Tests.** `a_send_that_follows_a_short_try_does_not_wait_among_the_pollers` and `a_line_of_cancelled_sends_idles_the_path_only_once` in
`moorline-core/tests/streams/abandoned_waits.rs`, and `sends_that_are_given_up_again_and_again_leave_a_download_most_of_the_path` in `shares.rs`. All failed before.
The finder's scripts pass: 43 ms, and 0.8 s after an outage.

**Cost.** While turns are hurried, a writer that comes over 2 ms late has a parked turn or up to 2,400 bytes, and [the rest later](hurried-turns.md). CPU not measured.

## What a model that tested this fix found

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| shares-6 | Under a small window, a writer that tried before it waited had eight shares. | It asks twice, and its turn ended between the two, so the second request counted as a message. | A second request keeps the first one's size. |
| shares-4 | Writers that always come 16 ms late stalled for seconds beside cancelled sends. | Haste did not tell them from those that never come. | A writer that answered its last wake-up within 2 to 100 ms is not hurried. |

`a_writer_that_tries_before_it_waits_has_no_more_than_its_share` and `writers_that_always_come_a_frame_late_keep_their_turns_…`, in `shares.rs`, failed before.

**shares-3** is older. Where messages of lower priority fill the path, a stream that polls with more than a message gets less than each of them, and waits
seconds. It had [three causes](mixes-messages-starve-siblings.md), which are fixed.
