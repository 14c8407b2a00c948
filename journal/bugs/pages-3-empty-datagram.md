# pages-3: one empty datagram deafens a Chromium page

**Found by** a model that tested clients and browsers. **It is open.**

**How it shows.** 8 of 8 pages got none of the 20 datagrams that followed.

**Cause**, not confirmed by a patch. It seems to be Chromium's, since all were sent, and Firefox gets them.

**An untried cure.** Send a browser no empty datagram.

**Test.** `testbed/known/cases/run pages-3`.
