# sdks-8: a C game that started again was refused some of its rooms

**Found by** a model that tested the C and browser clients.

**How it showed.** 15 of its 40 joins ended as full.

The cause, the fix and the tests are those of [seats-1](seats-1-rooms-end-after-a-tunnel.md).
