# A stream written with `send` starved beside a sibling's bulk (handles-1, streams-4)

**Found by** a model that tested the async handles, and by one that tested the core's streams.

**How it showed.** Beside a download on 5 Mbit/s, a stream that sent 2,000 bytes every 100 ms got 4 to 9 messages of 198, and waited up to 20 s. Of eight
downloads, up to three got no byte in 25 s.

**Cause.** A writer's turn only woke it, and a sibling took the room first.

**Fix.** [A turn is room](../turns-in-0.1.0.md), which has the options, the wrong guesses and the cost.

**Tests.** In `moorline-core/tests/streams/shares.rs`: `two_equal_downloads_share_evenly_whichever_way_each_is_written`, `many_equal_downloads_share_evenly`,
`downloads_of_lower_priority_get_some_of_the_path_and_share_it` and `a_sender_that_comes_late_for_its_turn_still_gets_room`. In each, some stream got 0 bytes before.
The simulator had excused a stream for as long as its siblings filled the path. Its new rule `P5 turn` bounds what each of them may send meanwhile.
