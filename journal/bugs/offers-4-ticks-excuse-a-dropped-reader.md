# offers-4: a tick's `save` still excuses a reader that was dropped (open)

**Found by** a model that tested the fix of [adapters-2](adapters-2-ticks-excuse-a-reader.md). `ddf82da` has it too.

**How it showed.** A server dropped every other reader after `read_exact` and took 100 ms to store the request, while ticks went down the other half with a `save` each.
Four deploys lost 16 of 291 requests that had been confirmed, and none of them waited. With the reader held, or ticks that do not save, none was lost.

**Cause.** Once the reader is gone, `set_saved` and `on_receiver_dropped` clear its mark for any `save` of the sending half, whether or not the listener's readers save.

**Fix.** None. A download server that follows `ddf82da`'s manual reads a line with the cancel-safe `next_line`, saves on the sender, drops the reader, and then sends and saves
for as long as the answer lasts. Those are the calls of the finder's server, in one task in both. Nothing tells the library that the one has finished with its request and the other has not.
So whatever refuses the one refuses the other. Two changes to `carried.rs` were tried, as separate processes under 100 phones a second:

1. **Refuse.** Neither place clears the mark on a listener whose readers have saved.
2. **Wait.** The mark is cleared as now, but the stream is listed as an unsaved reader that forbids nothing. Its task gets the second before the freeze, in which no new read begins.

| | As it is | Refuse | Wait |
|---|---|---|---|
| The finder's server, four deploys, two runs | 16 of 294 and 16 of 299 lost | 0 of 863 lost | 0 of 729 lost |
| The same with a store of 1.5 s | 119 of 289 lost | None lost, and each deploy fails after 18 s | 90 of 879 lost |
| The download server, after one reader has saved | Deploys in under 0.1 s | **The deploy fails** after 21 s | Deploys in 1 s |
| The download server, if no reader ever saves | Deploys in under 0.1 s | Deploys in 0.1 s | Deploys in 1.1 s |

**Cost.** The first extends [adapters-9](adapters-9-one-readers-save-forbids-deploys.md) to programs that deploy safely today. The second keeps them deployable, and narrows the loss to tasks that need over
a second more, but does not end it. While any such stream is open, every deploy then holds all new reads through `AsyncRead` for that second: the slowest download took 3.05 s in place of 2.15.
We took the second, and undid it within minutes: [it harmed programs that had been safe](vouch-1-the-hold-times-reads-out.md).
A whole fix needs a new call by which a task says that it has dealt with what it read, and holding the reader until its `save` already is one.

**Test.** `a_ticks_save_does_not_excuse_a_reader_that_was_dropped` is expected to fail. `…_that_is_held` is the same scene without the drop, and passes.
