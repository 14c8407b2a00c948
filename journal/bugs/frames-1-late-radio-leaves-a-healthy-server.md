# frames-1: a phone whose radio woke late left a healthy gateway

**Found by** a model that tested the fixes of clients and closes. [dials-2](dials-2-short-suspend-parts-a-match.md)'s fix caused the form with two suspends.

**How it showed.** After a suspend of 29 s and 1.5 s with no network, 3 of 3 phones took their own expiry for the gateway's failure. So did those that slept for 20 and 18 s, with a moment without network between.

**Cause.** Only the absence was held against the idle timeout, and not the silence that followed it. A packet that had lain in the socket also hid the first absence.

**Fix.** The absence must again be half of the timeout, and the whole silence all of it. A packet that has had no answer for half of it stands in for that, so a phone whose last ACK was lost as it went to sleep still has dials-2.

**Test.** `so_does_one_whose_network_was_not_back_when_it_woke` failed without it, in its case of two suspends. **The finder's script still fails**, for 3 of 6 phones where it was all, and its control passes. That is untraced.

**Cost.** None.
