# seats-12: an app that restarted was refused its own rooms as Full

**Found by** a model that tested sessions and rooms in Rust.

**How it showed.** 14 to 35 of its 50 joins ended for good.

The cause, the fix and the tests are those of [seats-1](seats-1-rooms-end-after-a-tunnel.md).
