# A tick that is late once is bulk for good (shares-1, fixed for small posts)

**Found by** a model that tested the fixes to turns.

**How it showed.** A tick of 60 kB/s beside 40 downloads on 10 Mbit/s fell behind in an outage of 200 ms, never caught up, and was reset.

**Cause.** Two waiting messages are over 1,200 bytes, and so bulk. An even share of the line was less than the tick's rate.

**Fix.** A download gives half of each turn to a backlog of small posts of its priority. A download is a stream that waits with one piece of over 2,400 bytes, or a handler's
send, so slowing it resets nothing. Every other stream's turns stay as large and as frequent, and a download waits no longer than before. The gifts to one backlog end at 256 KiB.

| Option | Outcome |
|---|---|
| Seven in eight of the line's turns | Undone. It [starved its siblings](late-1-late-posts-starve-siblings.md). |
| Counting such a backlog as a message | Not built. It would use up the room that keeps other ticks prompt, and go on through Keel's dips. |
| Every second turn of a download | Not built. It doubles their waits, and below the highest priority there is no cursor to skip by. |
| Gifts however many are late | Two downloads beside 20 in small posts fell from 26 to 13 KB, and each of those gained 5%. So there are none while more than half of the line is late. |
| Gifts without end | By mistake, since their count was freed with the largest post. A download in small posts had 498 KB for good, beside eight with 56. |

**Still open.** A tick from a group or in larger posts gets no gift, and downloads in small pieces give none, since a modest tick looks the same. A tick that needs about half of
the path can use its 256 KiB up: beside 40 downloads on 1 Mbit/s it had 212 of 322 KB. `a_tick_that_has_fallen_behind_catches_up_beside_downloads_in_small_pieces` is expected to fail.

**Tests**, in `moorline-core/tests/streams/shares.rs`. `a_tick_that_has_fallen_behind_catches_up_beside_many_downloads` failed before, and is unchanged.
`posts_that_cannot_catch_up_take_only_from_downloads_and_at_most_half` guards the siblings.

**Cost.** Downloads have half of their share while posts catch up, and also for the first 256 KiB of a sibling download that is posted in small pieces. CPU not measured.
