# sdks-5: an outage of 1.5 s threw pages and C sessions out of their rooms

**Found by** a model that tested the C and browser clients.

**How it showed.** 15 to 56 of 160 rooms ended as full, in sessions of 40 rooms each.

The cause, the fix and the tests are those of [seats-1](seats-1-rooms-end-after-a-tunnel.md).
