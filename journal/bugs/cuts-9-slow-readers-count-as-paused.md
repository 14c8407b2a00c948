# cuts-9: a slow reader on the handles counted as paused

**Found by** a model that tested [the design for discarded data](../discarded-data.md).

**How it showed.** A peer that read 2 KB a second heard of a dropped reader's stop before the upload had come.

**Cause.** The handles return credit in batches of 8 KiB, so the transport saw nothing move for 4 s. A peer that had not finished its answer, and kept sending, was stopped for the same reason.

**Fix.** While an early stop is untold, or notices come, the connection asks its handler every 250 ms for the credit that it owes.

**Rejected.** Credit for every read costs a wake-up for each. Taking the rest of the upload into memory would confirm it to its sender, just before the peer gives it up.

**What stays.** A reader that takes nothing for 2 s [cannot be spared](../discarded-data.md). That includes one that takes a large piece with `recv` and works on it for so long, and a slow one on ddf82da.

**Tests.** `a_reader_of_two_kilobytes_a_second_…` and `nor_does_one_that_keeps_answering`, in `moorline/tests/handles/dropped_readers.rs`, failed before.

**Cost.** A look at each of the connection's streams, four times a second, in that state only.
