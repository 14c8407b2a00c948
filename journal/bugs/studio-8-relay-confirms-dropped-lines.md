# studio-8: an example confirmed lines that it had dropped

**Found by** a model that tested the manual's programs as printed.

**How it showed.** After a long or invalid line, 20 of 20 players got the confirming FIN, and their next line was never relayed.

**Cause.** `while let Some(Ok(line))` took an error for the end.

**Fix.** An error resets the stream. So does half a message in `chat`, `store_scores` and `take_over_async.rs`.

**Test.** `the_room_of_posters_gives_no_fin_once_it_has_dropped_a_line`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
