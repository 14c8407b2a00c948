# acks-2: early answers cut a quinn phone's upload to a twelfth

**Found by** a model that reviewed 0.1.0.

**How it showed.** A quinn phone fills an uplink of 10 Mbit/s, over 40 ms, and sends ten requests of 4,000 bytes a second. The server reads one piece, drops the reader and answers.

**Cause.** A dropped reader held its stop until its answer was acknowledged, and refused the request's FIN meanwhile. quinn's full window kept that very ACK back, so the
FIN was often taken for lost: 56 congestion events in 15 s, against 4.

**Fix.** Another stack is stopped at once. It could not be left waiting in any case, since it ignores a notice and takes an ACK for delivery.

| The server | 0.1.0 | Now, four runs |
|---|---|---|
| Reads each request | 10.0 Mbit/s | 10.0 |
| Stops it | 6.4 | 6.5 to 6.8 |
| Drops its reader | 0.8 | 6.8 to 6.9 |
| Calls `discard` | | 10.0, one run |

**Why a third is still lost.** The FIN's ACK must follow the stop's ACK, or quinn [forgets the stop](recloses-1-ack-without-stop.md). ACKs stop short of that FIN for a round trip, which is 40 ms
in every 100. Acknowledging past it makes each request a loss. Acknowledging it behind the stop gave 98%, and [false confirmations under loss](../withheld-acks.md#the-options).
The wait itself was not the cause, though: [ACKs that catch up gradually](../withheld-acks.md#catching-up) gave 92 to 96%, and were reverted for being late.

**Tests.** `another_stacks_early_answer_to_a_dropped_reader_…`, `requests_that_get_long_answers_…` and `a_peer_that_knows_no_notice_…`, in `given_up/withheld_fins.rs`, were expected failures.

**Cost.** Another stack that gives up both halves at a stop loses the rest of our answer, with an error at both ends. `discard` avoids that.
