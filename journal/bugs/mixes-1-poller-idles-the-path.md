# A poller of higher priority leaves half of a narrow path idle (mixes-1, open)

**Found by** a model that tested the fixes to turns and failovers, with separate processes on the handles. The path had 1 Mbit/s, 40 ms and no loss.
A loop called `try_send` with 16,000 bytes every 900 ms, which is 18 KB/s at most. Each cell is 4 runs of 20 s.

| That stream | Two ticks of 1,000-byte posts, 50 KB/s each | Sum beside one download |
|---|---|---|
| Polls at priority 1 | Reset in 4 of 4 | 0.88 to 1.27 MB |
| Polls at priority 0 | On time, p99 0.16 s | 1.97 to 2.07 MB |
| Waits in `send` at priority 1 | Not reset, p99 2.4 s | 2.2 MB |

With a poll every 300 ms the sum was 1.3 to 1.5 MB. At 10 Mbit/s the loss was under 10%, and pieces of 2,000 bytes cost nothing.
ddf82da also resets the ticks, but its sums are higher: 1.19 to 1.60 MB, and 1.56 to 1.71 at 300 ms. Reverting cb03d6a changed nothing.
It breaks the promise that up to a third of the window is kept for those that poll.

**Cause**, by the finder's reading. `Priorities::claim` takes up to 7/8 of the window for 1.1 s, and each poll renews it. A parked turn's third is held on top
(`Ceiling::for_write`). A tick with two posts waiting is bulk, and gets only the rest.

**No fix was tried.** It was found after the last change to the transport.

**Tests**, in `moorline-core/tests/streams/shares.rs`. The two `a_poller_of_higher_priority_leaves_a_narrow_path_…` are expected to fail: the path carries under 70% of its rate, and
both ticks are reset. `a_poller_of_equal_priority_leaves_…` is their control, and passes.
