# pages-3: one empty datagram deafens a Chromium page

**Found by** a model that tested clients and browsers.

**How it shows.** 8 of 8 pages got none of the 20 datagrams that followed.

**Cause**, not confirmed by a patch. It seems to be Chromium's, since all were sent, and Firefox gets them.

**Fix.** An empty datagram for a session's peer that is not Moorline is refused, as `Unsupported`.

**Test.** `a_page_is_sent_no_empty_datagram` failed with the fix turned off. The finder's script and its control pass.

**Cost.** Firefox, which took them, gets none either. A server cannot tell the two apart but by guessing.
