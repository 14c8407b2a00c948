# studio-1: the guide's gateway dropped chat that `close` had confirmed

**Found by** a model that tested the manual's programs as printed.

**How it showed.** 14 of 1,450 phones that spoke and closed were never heard, and 50 of 50 that did not listen.

**Cause.** `join` failed once the phone's stop or close had come, and `?` then dropped a reader whose bytes were all acknowledged.

**Fix.** The call is mended, since the right program was hard to write: an `Option<Member>` cannot be parked. `SendStream::join` now gives a member that only publishes, just as if the stop had come a moment later. So copies of the guide are mended too.

Siblings: `take_over_async.rs` stopped reading at a failed write, and `dots` dropped the moves of a stream that could not join. The new test also showed that `login` lost the player's name without `carry_over`.

**Test.** `a_phone_that_has_closed_is_heard` and `a_phone_that_does_not_listen_to_its_room_is_heard`. Both failed without the fix, and the tester's script now passes.

**Cost.** A program that took `join`'s error as news of a stop must ask `delivered`.
