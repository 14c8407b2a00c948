# pockets-1: a busy Chromium page misses a reset that closely follows its stream

**Found by** a model that tested clients and browsers. **It is open.**

**How it shows.** A server opens a stream, sends 14 bytes, and resets it within 15 ms. The page reads the bytes, and then waits for good: 43 of 600 streams, on a page that computes for half of the time.
With the reset 300 ms later none of 600 did.

**Cause**, from reading Chromium 156's source, and not traced. Its renderer ignores a reset for a stream that it has not yet been handed. It remembers a FIN for that case.

**Why the server cannot mend it.** The browser's network process acknowledges the stream and the reset, and nothing on the wire says when the renderer has either. A second RESET_STREAM is a duplicate, which goes no further.
A FIN in its place would pass a part off as the whole. Holding the reset back for some time would be a guess about the page's load, and would delay every such error. None of these was built.

**Test.** `testbed/known/cases/run pockets-1`.
