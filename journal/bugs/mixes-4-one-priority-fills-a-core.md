# Among 1,500 busy streams, one of another priority fills a core (mixes-4, open)

**Found by** a model that tested the fixes to turns and failovers, with separate processes.

**Recipe.** Raise the peer's stream limit. On one connection at 10 Mbit/s and 40 ms, the server sends for 8 s on 1,000 streams of 60-byte posts at 10 Hz, 500 downloads
in pieces of 30,000 bytes, and one tick of 200 bytes every 16 ms. Read the server's CPU time, with the tick at priority 0 and then at 1.

| Server | The tick's priority | CPU, by run | Posts' median delay |
|---|---|---|---|
| 82f6fa0 | 1 | 8.3, 8.5 and 11.9 s | 2 to 3.4 s |
| 82f6fa0 | 0 | 2.3 s twice | 0.25 s |
| The same with cb03d6a reverted | 1 | 8.2 and 9.8 s | |
| ddf82da, which starves the downloads instead | 1 | 2.8 and 2.9 s | |

It did not show with 128 or 451 streams.

**Cause**, by reading. With equal priorities a turn takes the first stream that may go, and the line's length is a stored count. With any other priority, each turn reads the
whole line several times, so the work grows with the square of the streams.

| Where, in `connection/streams` | What it reads |
|---|---|
| `Priorities::first_by_priority` | It stops early only at a stream of the connection's highest priority. The tick is seldom waiting, so it reads every waiting stream: once for each turn, and again for a message's. |
| `Priorities::next_to_admit` | All of the line for one turn in eight, to find the longest wait. |
| `Streams::line` | All of it three times, for each bulk turn. |
| `Streams::rivals_passed_by` | All of it up to twice, for each message that passes the line. |

Their shares were not measured on the real server. One scripted race of 991 streams took 0.58 s at priority 0 and 0.99 s at 1, harness included. The transport's first function in
a profile of both was `Ceiling::for_waiting`, which tests a waiting stream for its turn. That points at the first two rows.

**Tried.** Comparing a stream's rank before asking whether it may go keeps the order of turns. In one profile of a scripted race of 1,501 streams it saved about 28% of the extra work, and the growth stayed square. It was not kept.

**Not tried.** Keeping the waiting streams by priority is not enough: below the connection's highest priority the turn goes to the longest wait, so they would have to be kept in that order too, through every change of a stream.
Taking the first at the cursor, as among equals, would change the order of turns.

**Test.** `a_turn_reads_few_streams_although_one_has_another_priority` counts the waiting streams that are read, and is expected to fail: 6,004 for each turn among 1,500. Its twin, with equal priorities, reads under 50.
