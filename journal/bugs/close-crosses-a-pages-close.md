# A close confirmed bytes to a page that had closed first

**Seen.** Through a relay with 60 ms of round trip, a page asked for a message and closed its session 10 ms later. The server
sent the message on a new stream, and closed. In Chromium 148, 6 of 6 closes were `Ok`, for bytes that arrived 50 ms after the
page's close. With Firefox the server was told `PeerClosed` with code 0, in place of the page's 11.

**Cause.** A close read the layer's own streams to nowhere, so that it would not stop them. That hid the browser's capsule.
Chromium's connection outlives its session, and goes on acknowledging.

**Fix.** A close does not apply to those streams, so the layer reads them as ever. The capsule ends the flush with `PeerClosed`,
as a native peer's CONNECTION_CLOSE does. If the capsule's packet is lost and a later ACK is not, the close still succeeds.
