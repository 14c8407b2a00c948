# `open_bi` hung with free streams, behind futures that nobody polled (handles-8)

**Found by** a model that tested the async handles.

**How it showed.** `buffered(500)` over calls, whose consumer made one more call for each answer. None of 1,000 was done in 10 s, where
quinn does all: 5 of 5.

**Cause.** The line kept a stream for every waiter ahead, however long ago that was woken.

**Fix.** A stream is kept for 10 ms after the peer last raised its limit. If any is then unused while callers stand in line, all are woken
and the line is dissolved. Those that are polled and find no stream rejoin in their old order.

| Option | Why not |
|---|---|
| No line, as in quinn | A caller that loops takes each freed stream before those who wait. |
| Drop only the woken waiters at each timeout | 500 unpolled waiters would take four timeouts for one call. |
| A caller yields once and then passes the line | A caller that is asleep behind them is still never woken. |

**Test.** `waiters_that_nobody_polls_do_not_keep_free_streams_from_one_behind_them`, in the handles' suite.

**Cost.** A caller behind such futures waits 10 ms. An executor that is over 10 ms late loses the order for that moment.
