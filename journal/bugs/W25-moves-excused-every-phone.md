# Harsh seeds of moves let any connection end

**Found by** a model that read the checks for excuses.

**Cause.** Only mild seeds were judged on `needless end`.

**Fix.** The scene now notes which phones a fault has touched, from what it has done itself and from the packets. A connection may end only if:

- its gateway ended or drained, or any did during its move or dial,
- its move had no answer, soon after a gateway ended,
- its gateway went out while it still had an earlier gateway's IDs, or
- its way was blocked for a third of the idle timeout, with nothing heard.

About one accepted phone in eight is never touched, since most seeds restart every gateway. A fault after a connection's end excuses nothing, so the others are judged until they are touched.
Dials that no gateway accepted are still not judged.

**What it found.** No bug in the product so far.

**Cost.** None in the product.
