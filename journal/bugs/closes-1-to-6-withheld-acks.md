# Withheld ACKs broke more than they mended (closes-1 to closes-6)

**Found by** a model that tested the fixes to closes and groups, within half an hour of them. Fresh seeds found closes-1 and a deadlock of two
stops too.

| bug | how it showed | now |
|---|---|---|
| closes-1 | A FIN that crossed a stop was not recorded, so a quinn peer ran out of streams after 128. Our own sender hid it, by always answering with a reset. | The final size is recorded. |
| closes-2 | A close to several echoes livelocked: each repeated packet held some stream's highest byte, and filled a window of two. | A close that waits for credit acknowledges, behind a notice. |
| closes-3 | After 200 ms and four round trips a waiting stop acknowledged everything, and `delivered` was `Ok`. The simulator's rule had been cut to fit. | The wait ends by sending the stop. The excuse is gone. |
| closes-4 | A dropped reader never stopped a peer that wrote without reading. | It does after 2 s and 64 frames. |
| closes-5 | A close gave no streams back, so a peer that answers on new streams stopped reading. The release had this too. | It stops and frees those that have ended. |
| closes-6 | Each stop cost a quinn peer a congestion event: 1.4 MB in 6 s, against 12. | A stop withholds nothing. |

**Cause.** The first design left the packet with a stream's highest byte unacknowledged. To any peer that is a loss.

**Fix, options and cost.** [Data that nobody will read](../discarded-data.md).

**Tests.** One for each in `moorline-core/tests/faults/given_up.rs`.
