# vouch-1: the hold before a freeze times other streams' reads out (open)

**Found by** a model that tested the wait that was tried for [offers-4](offers-4-ticks-excuse-a-dropped-reader.md).

**How it showed.** A server read requests under a limit of 500 ms, beside downloads that follow `ddf82da`'s manual. With that wait, one deploy made it
time out 44 of 292 confirmed requests. Without it, none.

**Cause.** The wait counted every open download as an unsaved reader, so each deploy held all reads through `AsyncRead` for the whole second.

**Fix.** The wait was undone, since we judged these programs commoner than the one that it helped, and it only narrowed that loss. The hold itself stays, as it ends
[a silent loss](watches-1-2-6-unsaved-bytes-forbid-a-commit.md), and it still lasts that second while a reader really is unsaved. Holding back only
streams that have no limit is impossible, since the library cannot see one.

**Test.** `one_unsaved_reader_does_not_hold_up_the_others_in_a_take_over` is expected to fail. Without its unsaved reader it passed.

**Cost.** offers-4 is open again.
