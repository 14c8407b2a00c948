# sdks-3: a drain with a code ended a page's session

**Found by** a model that tested the clients in Chromium and C.

**How it showed.** 4 of 4 pages ended, and no C session.

**Cause.** The page looked only at the code.

**Fix.** The protocol now names the drain's reason, and the page knows it.

**Test.** "a drain's close is not, whatever its code", seen to fail before.
