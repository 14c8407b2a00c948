# late-2: requests that are answered and dropped throttle a quinn phone

This is as of 0.1.0. [acks-2](acks-2-early-answers-slow-quinn.md) mended the rest.

**Found by** a model that tested the latest fixes to streams, closes and take-overs.

**How it showed.** A quinn phone uploads, and makes small requests whose readers the server drops after answering. With `ecn` on,
or answers of 10 KB and more, the upload fell from 21 MB in 8 s to as little as 0.35. With `ecn`, `stop` was as bad. `ddf82da` does
not have it, since it confirms those bytes falsely.

**Cause.** A FIN's ACK is withheld until the stop is known. ACKs hid that gap only without ECN counts, and only once the answer
had all been sent. Otherwise each request is a loss to quinn's congestion control.

**Fix.** A withheld packet keeps the ECN counts of the packets below it, so an ACK can stop short of it and still pass the peer's validation. A mark of congestion ends the hiding.

The table has the MB that a real quinn uploaded in 8 s, over 24 Mbit/s and 40 ms, one run each on a busy machine. With requests that are read it is 23.

| The server | Answer | `ecn` off | `ecn` on, before | `ecn` on, after |
|---|---|---|---|---|
| stops | 100 bytes to 50 KB, ten a second | 21 | 1.5 to 1.9 | 21 |
| stops | 300 KB, two a second | 22 | 3.6 | 21 |
| drops | 100 bytes or 10 KB | 13 to 14 | 0.9 to 1.3 | 13 to 14 |
| drops | 50 KB | 3.8 | 0.8 | 4.7, with the attempt below |
| drops | 300 KB | 2.1 | 1.1 | 2.3, with the attempt below |

**What failed.** ACKs also stopped short while the answer needed more flights. That cured a scripted peer, but not quinn, which sends no ACK either once its window is full.
So the answer stalls until the hiding ends, and the loss comes all the same. It would also have widened P1's exception, and was taken out.

| Flights hidden | Answers of 20 to 100 KB, mean of 8 runs | 300 KB | The slowest answer of 300 KB |
|---|---|---|---|
| None | 5.6 MB | 2.1 MB | 0.3 s |
| 4 | 6.1 MB | 1.9 and 2.3 MB | 0.3 s |
| 64 | | 3.4 and 1.6 MB | 1.5 and 2.3 s |

**Why the rest stays.** While our answer is on its way, the FIN's packet can be acknowledged, which confirms it. The stream can be stopped, which may lose the answer.
Or it waits, and then RFC 9002 has its sender either take it for lost or stop at a full window.

**Tests.** In `moorline-core/tests/faults/given_up/withheld_fins.rs`, `requests_that_are_answered_and_given_up_…` fails without the fix. `requests_that_get_long_answers_…` and
`another_stacks_early_answer_to_a_dropped_reader_…` are expected to fail.

**Cost.** With `ecn`, another stack's ACKs now come a round trip late for each such FIN, as they did without. Beside the upload, which now fills the path, answers of 300 KB took 0.3 to 0.9 s
in the median, against 0.16 s, and once 6.4 s. That one was not traced.
