# mends-4: an early stream lost its reliable bytes if its reset shared a packet with a new stream

**Found by** a model that tested the fixes of [web-11](web-11-early-reliable-bytes.md) and [web-12](web-12-early-streams-in-a-take-over.md).

**How it showed.** 0 of 20 acknowledged bytes were read, in every run. With the request in that packet too, the stream was never announced, which web-12's fix had caused.

**Cause.** To make room, the layer forgets bidirectional streams that have no reader, since the application may have stopped them. A stream whose reset has yet to be told has none either.

**Fix.** It forgets nothing before there is an application, and never an early stream.

**Test.** `and_if_new_streams_open_in_the_packet_of_that_reset`, which failed without the fix.

**Cost.** None.
