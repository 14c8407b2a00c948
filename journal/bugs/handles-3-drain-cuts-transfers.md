# A drain cut transfers in full flow (handles-3, leads-2, closes-7)

**Found by** a model that tested the async handles (downloads), and one that followed up leads (uploads). A model that reviewed the design
inferred that acknowledged, unread bytes were ignored too.

**How it showed.** A drain of 60 s cut a 30 MB download after 2 to 3 s. It cut an upload after 1 s, if the server had written a byte on that stream
or its own reader had paused.

**Cause.** Every 100 ms it asked whether a stream waited for admission at that instant. A writer that is reading its source does not.

**Fix.** A stream that was lately used gets the second that a match gets. The drain remembers for a second that a stream waited, or that
the connection read 32 KiB or sent 256 KiB within a second, and serves on while that holds. Unread bytes hold the close too, unless they may be half a message.

**Rejected.** "It has lately sent": ticks would hold every drain to its deadline.

**Wrong guess.** 32 KiB either way, and any unread byte. A model that tested the fix showed ticks of 50 KB/s, and half a message, holding phones until the
deadline, when all then left at once (closes-7).

**Slower transfers** got one second at first, since no rate tells 80 KB/s of a download from 50 KB/s of ticks. The size of the pieces does. A stream that has more
than a message's 1,200 bytes to send at once, or brings a frame [of 300 bytes](moves-1-2-drain-cuts-slow-uploads.md), is a transfer for the next second. What a group sends is left out.

**What stays.** A slow transfer in pieces no larger than a message is the same on the wire as ticks, and gets one second. Ticks of over 1,200 bytes hold their
connection until the deadline.

**Tests.** `moorline-core/tests/faults/drained_transfers.rs`. `a_slow_download_in_small_pieces_finishes` is expected to fail.

**Cost.** A connection with ticks on a one-way stream is closed a second later. One whose application never reads what it was sent holds the drain to its deadline.
