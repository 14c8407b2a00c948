# known-38: with a quarter of the CPU that they need, streams wait over 3 s

**Found by** models that measured overload. **It is open.**

**How it shows.** One worker admits 12,000 of Harbor's phones, and then has its CPU cut. On idle cores the longest wait was [6.4 to 8.0 s](../checks-of-the-third-cures.md#the-cost), and 6.4 to 9.7 s with 0.2.0.

**Cause.** The CPU goes after admission, so there is nobody left to refuse. By [the measured costs](../places-for-a-round.md#what-stays-open) the worker then has 90 to 118 ms of each second. Reading datagrams takes 45 of those, and a turn 14 to 21 µs.
A round of 12,000 so takes 2.3 to 5.7 s, and a relayed message needs two: 4.6 to 11.4 s, which is what was seen. For 3 s the worker could keep 3,200 to 7,800 phones, and P5 lets it end none.

**What failed.** [Shorter turns, fewer probes and more memory for waiting datagrams](../places-for-a-round.md#what-failed). The arithmetic is this design's, and does not show that no cheaper turn exists.

**Tests.** `streams_keep_moving_under_that_quota_on_a_worker_that_has_nearly_all_its_places_taken` is expected to fail, and the case `quota` shows it on real processes.
