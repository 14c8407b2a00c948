# vouch-2: the hold before a freeze overflows a fast sender's posts (open)

**Found by** the model that found [vouch-1](vouch-1-the-hold-times-reads-out.md), with the same change.

**How it showed.** Five phones posted 500 KB a second to readers that saved after each read. All five got `Overflow` in the first deploy.

**Cause.** A reader that is held for a second gives no credit, and the sender's backlog holds 256 KiB.

**Fix, test and cost.** As for vouch-1. The test shows the hold, and not the overflow.
