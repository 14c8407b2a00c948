# `open_bi` hung with free streams, behind futures that nobody polled (handles-8)

**Found by** a model that tested the async handles.

**How it showed.** `buffered(500)` over calls, whose consumer made one more call for each answer. None of 1,000 was done in 10 s, where
quinn does all: 5 of 5.

**Cause.** The line kept a stream for every waiter ahead, however long ago that was woken.

**Fix.** When streams lie unused while callers stand in line, all of those are woken in order 10 ms later. One that then comes passes any
ahead who have not. However late an executor is, it polls the earlier first. The `try_` and `poll_` forms hold no place, and still give way
to all who do. That is still open, and `try_open_gets_a_stream_that_a_forgotten_waiter_does_not_take` is expected to fail.

| Option | Why not |
|---|---|
| No line, as in quinn | A caller that loops takes each freed stream before those who wait. |
| Dissolve the line after 10 ms. This was the first fix. | [It starved tasks on a late runtime.](bug-clientfixes-1-open-bi-starves.md) |
| Drop only the woken waiters at each timeout | 500 unpolled waiters would take four timeouts for one call. |
| A caller yields once and then passes the line | A caller that is asleep behind them is still never woken. |

**Test.** `waiters_that_nobody_polls_do_not_keep_free_streams_from_one_behind_them`, in the handles' suite.

**Cost.** A caller behind such futures waits 10 ms. A long line is woken whole, at most every 10 ms.
