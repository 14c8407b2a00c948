# Downloads on the handles

## The problem

A download of 4 MB through the async handles took 1.85 times as long as by a handler on 0.2.1, and 1.6 times here, for only 1.15 times the CPU. Nobody had traced it.

Each figure is the referee's median over 6 s, with one worker and its tasks on one core of a busy machine, and builds without LTO. *Near* is loopback, with 50 phones that each download once a second.

## The cause

A worker with many packets [pauses](../crates/moorline-core/src/partition/worker/coalescing.rs) for 0.5 ms between rounds, and nothing wakes it then. A handler refills the window in the round that reads the ACK, so a window costs one pause.
A task is woken in that round, and its bytes wait for the next, so a window costs two. That matters only where the round trip is shorter than the pause:

| | Handler, ms | Handles, ms |
|---|---|---|
| Near | 14.1 | 22.6 |
| Near, with no pauses at all | 9.2 | 10.3 |
| A round trip of 20 ms | 359 | 372 |

So phones never saw the gap. A backend in the same data centre does.

## The options

| Option, near | Handler, ms | Handles, ms | Verdict |
|---|---|---|---|
| No pauses | 9.2 | 10.3 | A fifth more CPU for bulk, and far more for messages. |
| Judge pauses by turns, and not by datagrams | 16.0 | 23.8 | No gain: one transfer has several turns in a round. |
| Judge them by the flows that wait, while one is over its allowance | 13.1 | 19.0 | Two transfers, or one beside an echo, are a crowd again. The commit "Try counting flows in place of datagrams beside a transfer" has it. |
| **No pause after a round that gave room to a writer whose round trip is shorter than a pause** | 15.2, 17.6, 15.2 | **11.5, 12.2, 11.1**, for 24.5, 24.8, 25.4 | Taken. Handlers and far phones are untouched. |

It costs those downloads 8% more CPU (0.41 to 0.42 cores for 0.39) and 7% more ACKs, which is 1.3% of their packets. At twice the load the median was 18.0 ms for 24.6, but in that one run the p99 was 119 ms for 86, and the CPU 16% higher.

## Requests

On `mix-requests.toml` with 4,000 phones a request took 24.5 µs on the handles and 20.5 by a handler, in one run each, which is 1.19 times. The aim is 1.15. The profile is flat: the tasks' thread has a seventh of the time, and
the largest single cost is the allocator's, at 5%, for a task, an inbox and a link for each stream.
