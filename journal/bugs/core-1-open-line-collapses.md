# core-1: a long line in `open_bi` collapsed, and lost its order

**Found by** a model that tested the core. The second fix of [handles-8](handles-8-open-behind-unpolled.md) had caused it.

**How it showed.** 50,000 tasks made one request each on one connection. That took 20 s where ddf82da took 2, with seconds in which none was done, and one caller passed 48,804.

**Cause.** A roll call came whenever a stream was free 10 ms after a MAX_STREAMS, even if the line was moving. It woke everybody, and each then
searched the whole line to throw out those ahead. We had believed that an executor polls the earlier first, which in tokio holds only roughly.

**Fix.** Nobody is thrown out. A roll call needs a front that has not come for two ticks, it reaches the line in growing batches, and it ends when the front comes.
The same run takes 2.0 to 2.5 s, with two polls of each call, and the most that one caller passes is 126, within the 128 streams.

**Rejected.** No line at all lets a caller that loops take every stream. A timeout alone [starves a late runtime](clientfixes-1-open-bi-starves.md).

**Test.** `a_late_waiter_does_not_have_the_whole_line_woken_at_once`, which failed before.

**Cost.** A timer every 5 ms while streams lie unused beside a line, for a second at most once all have been called.
