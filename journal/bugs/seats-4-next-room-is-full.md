# seats-4: a phone whose room was closed was refused the next as Full

**Found by** a model that tested sessions and rooms in Rust.

**How it showed.** At its limit of rooms, 6 to 9 of 30 joins that followed an END were refused.

The cause, the fix and the tests are those of [seats-1](seats-1-rooms-end-after-a-tunnel.md).
