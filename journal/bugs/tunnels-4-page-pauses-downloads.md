# tunnels-4: a page that pauses its downloads loses its connection (open)

**Found by** a model that tested browsers, ferries and the C library.

**How it showed.** Four unread downloads of 16 MiB failed, and the session logged in again.

**Cause.** The unread streams take all of Chromium's credit for the connection, so neither a room nor a probe's answer can leave the gateway.

**Fix.** None yet. The page cannot tell this from a dead gateway, and staying would stall its rooms. The gateway has to keep some of a page's credit for short messages, in the scheduler of streams.

**Test.** Only the tester's script, `page-pauses-downloads.py`, since it needs Chromium's window.
