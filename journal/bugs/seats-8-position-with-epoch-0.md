# seats-8: a position with epoch 0 ended the session

**Found by** a model that tested sessions in Rust.

**How it showed.** The gateway closed with code 2, and a game server's task panicked.

**Cause.** The JOIN had a position that the protocol forbids. An index of 2^62 or more could not even be written.

**Fix.** A member asks for a position in another epoch instead, which gives a gap. C and TypeScript already refuse such a position at the call.

**Test.** `a_position_that_no_room_can_have_gives_a_gap` in `moorline-rooms/tests/cases.rs`.
