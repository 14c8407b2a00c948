# Messages that fill the path starved their siblings (shares-3)

**Found by** a model that tested the fixes to turns, as a poller of higher priority that waited seconds. The rest came from a matrix that was written before any fix, since each
earlier fix here had brought a regression. `moorline-core/tests/streams/mixes.rs` plays 14 kinds of stream at 3 priorities beside 13 crowds on 4 paths, for 5 s each.
Until `c590128` it had `print_every_mix`, which printed every mix for comparing two versions of the turns. It asserted nothing, and was removed.

| How it showed | Cause | Fix |
|---|---|---|
| Beside messages on 1 Mbit/s, every download got 0 bytes in 5 s, even at a higher priority. | After a dip, Keel lowers its window once little waits unsent, and takes no bulk until then. Messages kept the old window's queue full for ever. | All sends are accepted under the window that is to come. |
| Under a connection window of 8,000 bytes, a writer or a poller got 0 bytes. | Messages took the room of its turn between its wake-up and its coming. It was then out of the line whenever that was overdue. | A writer that comes and finds nothing has 1,200 bytes kept from messages, and a poller above the lowest priority its whole turn. Only one parked turn at a time is changed so. |
| A higher priority had no more than each of 100 lower streams. | The overdue turn goes to the longest wait. | One that outranks a waiting message has a turn each time too. |
| Some of 100 streams of small posts got 0 bytes once any stream had another priority. | The line's share grew with its length only if all priorities were equal. | It grows with the streams of the message's own priority. |

| Of 2,184 mixes | Before | After |
|---|---|---|
| A stream that is still there waits over 2 s | 163 | 53 |
| The longest wait of the one stream at the higher priority | 5 s, all of the run | 0.5 s |
| The one stream is reset | 57 | 46 |

These include [the gifts to late posts](shares-1-late-tick.md). Counting a loss of 40% of its bytes, a wait that is 1.7 times as long or the like for any stream, 407 mixes are better
and 121 worse. About 90 of those are downloads that give to late posts. In most of the rest a starved sibling now has its share.

| What failed on the way | Result |
|---|---|
| Counting messages that wait toward the line's length, as is done for equal priorities | 80 mixes were worse. One download had half of the path beside 30 streams of messages. |
| Replacing only the turn of a stream that waits with a message | It missed the writers of large pieces. |
| Keeping room from messages for every parked turn that was robbed | Beside 60 abandoned sends, a tick that polls fell from 61 to 26 KB. |
| A third of the window for each poller that outranks a message | A lower tick beside 30 pollers fell from 54 to 2 KB. |

**Still open.** The 53 are mostly dozens of streams that share a lower priority's eighth, or dozens of pollers. `a_poller_of_large_pieces_moves_beside_abandoned_sends` is expected to fail.

**Tests**, in `shares.rs`: `messages_that_fill_the_path_do_not_keep_a_dip_from_ending`, `a_writer_whose_room_messages_take_…`, `a_poller_of_higher_priority_has_more_…` and
`one_stream_of_another_priority_does_not_starve_…`. In `mixes.rs`, `a_stream_of_any_kind_moves_beside_any_crowd` judges every eleventh mix. All failed before.

**Cost.** Eight bytes for each connection. With several priorities, a message that passes the line reads all of it. Under a window of 8,000 bytes the sum of all streams fell by up to a third,
where room is now kept for a poller. In four mixes a tick of *lower* priority, which had stayed prompt, fell behind. CPU not measured.
