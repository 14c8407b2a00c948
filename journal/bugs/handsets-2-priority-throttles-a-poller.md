# An upload that outranked a tick got 700 bytes a frame

**Found by** a model that tested the clients. A game polled an upload and then a tick of a lower priority, every 16 ms. The upload got 4% of an idle path, and 87% at equal priority. 0.2.0 did the same.

**Cause.** The tick's bytes made the upload a debt. A stream is called for its debt ahead of its turn, and that call granted the debt alone. It lasted until the next frame, when the tick made a new one.

**Fix.** A call for a debt also lets a stream with no rival take the room for bulk data.

**Test.** `an_upload_that_outranks_a_tick_gets_as_much_as_one_that_does_not` gave 224 KB for 5,441 before.

**Cost.** None seen.
