# pages-4: a reloaded Firefox page's cut upload reads as finished

**Found by** a model that tested clients and browsers. **It is open.**

**How it shows.** 19 of 24 uploads gave a clean end after 0.5 MB of 50.

**Cause**, not confirmed by a patch. Firefox 153 seems to send a FIN as it tears the page down.

**An untried cure.** None is known, since the server cannot tell. The manual asks for a length.

**Test.** `testbed/known/cases/run pages-4`.
