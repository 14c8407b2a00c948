# adapters-9: once one reader has saved, streams that save on their sender forbid deploys (open)

**Found by** a model that tested [the mended excuses](adapters-2-ticks-excuse-a-reader.md).

**How it showed.** A download server that saves on its sender could be deployed, until one request of another kind saved on its reader. Then the deploy failed after 20 s. Nothing was lost.

**Cause.** A sender's `save` is believed only on a listener whose readers have never saved.

**Fix.** None that loses nothing. Until its reader first saves, such a stream makes the same calls as one of adapters-2, whose request is still being stored. Deciding for each stream would lose that request whenever the store
takes over a second. The program can call the same `save` on the reader.

**Test.** `a_save_on_the_answer_counts_although_another_streams_reader_has_saved` is expected to fail.
