# surges-3: a tick among pollers can stand for 3 s

**Found by** a model that tested the memory budget and pollers, on real processes. **It is open.**

**How it shows.** With [the pollers' parts](handsets-3-pollers-share-by-order.md), equal uploads still shared 16 to 1, and 100 to 1 once a round trip was as long as a frame. A tick among them could then stand for 3 s.

**Cause.** That of [handsets-3](handsets-3-pollers-share-by-order.md): no room is held for a stream that is always late for its call.

**Fix.** None. The parts were taken back for other faults, and this scene was not measured again.

**Test.** `equal_uploads_share_evenly_however_long_a_frame_is` is expected to fail. It has no tick.
