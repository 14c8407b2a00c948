# pages-4: a reloaded Firefox page's cut upload reads as finished

**Found by** a model that tested clients and browsers. **It is open.**

**How it shows.** 19 of 24 uploads gave a clean end after 0.5 MB of 50.

**Cause.** Firefox 153 sends a FIN as it tears the page down. The server's qlog showed it for five of six cut uploads: an empty STREAM frame with a FIN, at the offset that
the upload had reached, 2 to 7 s after its last byte. No RESET_STREAM, STOP_SENDING, capsule or CONNECTION_CLOSE came before it, or in the 15 s after it.

**No server can cure it.** Four pages that called `writer.close()` and then reloaded sent just the same frame, and nothing else. Only the pause ahead of it differed, and a page
may pause before it closes. So whatever failed the cut upload would fail a whole one. The manual asks for a length.

**Test.** `testbed/known/cases/run pages-4`.
