# `open_bi` hung with free streams, behind futures that nobody polled (handles-8)

**Found by** a model that tested the async handles.

**How it showed.** `buffered(500)` over calls, whose consumer made one more call for each answer. None of 1,000 was done in 10 s, where
quinn does all: 5 of 5.

**Cause.** The line kept a stream for every waiter ahead, however long ago that was woken.

**Fix.** While streams lie unused and the front of the line does not come, eight times as many as are absent are woken every 5 ms, and may take one. An
executor that is merely late polls the front first, which ends that. The `try_` and `poll_` forms hold no place, so no order of polls speaks for them.
They give way until the streams have lain for a second.

| Option | Why not |
|---|---|
| No line, as in quinn | A caller that loops takes each freed stream before those who wait. |
| Dissolve the line after 10 ms. This was the first fix. | [It starved tasks on a late runtime.](clientfixes-1-open-bi-starves.md) |
| Wake the whole line, and let whoever comes throw out those ahead. This was the second. | [A long line collapsed.](core-1-open-line-collapses.md) |
| Drop only the woken waiters at each timeout | 500 unpolled waiters would take four timeouts for one call. |
| A caller yields once and then passes the line | A caller that is asleep behind them is still never woken. |

**Tests.** `waiters_that_nobody_polls_do_not_keep_free_streams_from_one_behind_them`, `try_open_gets_a_stream_that_a_forgotten_waiter_does_not_take` and
`poll_open_is_woken_for_such_a_stream`, in the handles' suite.

**Cost.** A caller behind such futures waits 5 to 30 ms, or a second if it holds no place.
