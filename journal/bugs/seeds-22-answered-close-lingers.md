# A take-over made a server forget that it was repeating its close

**Found by** a sweep of 250,000 plain seeds from 179952910000000, and traced by a model. Seeds 029626, 118810, 143584 and 225451 of it failed `P5 leak`.
The other four that failed were the checker's faults: [two](seeds-23-finish-behind-a-close.md), [one](seeds-24-lost-datagram-hastens-a-probe.md) and [one](seeds-25-a-day-of-keep-alives.md).

**How it showed.** A server closed, its connection passed through its record, and the phone's answer came. The connection then stayed for all of `close_timeout`, a day in these seeds.

**Cause.** A graceful close is repeated until it is answered, so its state is kept for `close_timeout`. The record had that time, and not the repeats. But only a close with repeats was cut short by its answer.
The successor also sent no further copy, so a quiet phone that had lost the first got a reset or a timeout in place of the code. That was part of known-13.

**Fix.** The repeats are in the record, in a field that 0.2.0 skips. An answer also cuts a close short that has none, as one from 0.2.0's record.

**Tests.** `a_close_that_is_answered_after_a_take_over_leaves_nothing_behind` and `a_close_that_is_lost_before_a_take_over_is_repeated_after_it` failed without the fix.

**Cost.** Some 20 bytes in the record of a connection that has ended.
