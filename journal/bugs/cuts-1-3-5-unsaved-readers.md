# cuts-1, cuts-3, cuts-5: the first guard against tokio's adapters lost bytes itself

**Found by** a model that tested [that fix](k7-tokio-adapters.md) for lost data.

| | How it showed | Cause | Fix |
|---|---|---|---|
| cuts-1 | A server stored 3 of 20 records of a confirmed upload, and the phone had no error. | A marked reader's whole inbox was replaced by an error. A stop tells nobody once the FIN is acknowledged. | The take-over waits up to 5 s for such readers to save or finish. If one is still marked, it gets `ReadError::PlaceLost` once, and then every byte that had not been read. |
| cuts-3 | After a roll-back to ddf82da, later bytes were confirmed and dropped. | Only the record said that the reader had failed. | The predecessor stops the stream in its pause. |
| cuts-5 | A request that `read_to_end` had taken read as empty. `copy` lost 8,192 bytes with a clean FIN. | Dropping the reader cleared the mark. So did a `save` on the other half in the same poll, since `copy` may wait in its writer. | Only the half's own `save` counts, or the sender's once the reader is dropped. |

**Wrong guess.** That a `save` in the same poll must be the same caller's. Taking that rule out also took out a thread-local and a file.

| Option | Why not |
|---|---|
| Wait until no such reader is left | One peer, or one task that never saves, would hold every deploy up for good. |
| Close the connection to tell the sender | Its `delivered` was Ok already, and its other streams would pay. |
| Read again from the last `save` | What the task had done with those bytes would be done twice. |

**What is left.** Bytes that an adapter has taken and nobody has saved are gone after those 5 s, and only the reader hears of that if their stream was confirmed. On a busy server with such tasks there
may always be one. Version 1 cannot put an error ahead of bytes, so a roll-back to ddf82da then loses that stream's unread bytes too.
Most of that [was mended later](k7-confirmed-and-unsaved.md).

**Tests.** `a_take_over_waits_for_the_reader_of_a_confirmed_stream_to_save`, `confirmed_bytes_stay_readable_behind_a_lost_place`, `nor_does_a_save_in_the_same_poll` and
`the_predecessor_fails_such_a_stream_for_a_successor_of_version_1`. `what_an_adapter_has_taken_of_a_confirmed_stream_passes` is expected to fail.

**Cost.** A deploy can take 5 s longer, while the old process serves. A program that reads through the traits and saves only on the other half or the connection loses that stream.
