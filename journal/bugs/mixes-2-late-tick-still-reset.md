# A late tick is still reset beside 4 KiB sends, or posts that pile up (mixes-2, open)

**Found by** a model that tested the fixes to turns and failovers, among them [the gifts to late posts](shares-1-late-tick.md). The path had 2 Mbit/s, 40 ms and no loss.
A tick of 1,000 bytes every 16 ms was 1 s late once, beside 8 siblings.

| The siblings | Real processes | Scripted, of the tick's 1,625,000 bytes |
|---|---|---|
| `send_all` of 4,096 bytes | Reset in 3 of 3 | Reset after 542,726 |
| A post of 30,000 every 1.1 s | Reset in 3 of 3 | Reset after 395,633 |
| `send_all` of 8,192 or 30,000 | Caught up in 6 of 6 | 1,621,000 and 1,622,000 |

Without cb03d6a all twelve were reset, so it is no regression. It breaks the promise that late posts get half of each turn of their priority's downloads.

**Cause**, by the finder's reading. `SendHalf::is_download` tests what is left of the piece (`len_awaited > 2400`), so only some turns give, and the 256 KiB of gifts run out.
A backlog of more than one post never counts as a download.

**No fix was tried.** It was found after the last change to the transport.

**Tests**, in `moorline-core/tests/streams/shares.rs`: `a_tick_that_is_a_second_late_…`. Two are expected to fail, and the one for 8 KiB or more is their control.

**Why the matrix missed it.** Its `Task` offers a whole piece again after each partial send, where `send_all` offers the rest, as `Writes` does. Its `LatePosts` is only
ten posts late, and a tick that is so little behind keeps up beside sends of 4,096 bytes for the 5 s that a mix lasts.
