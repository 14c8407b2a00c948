# Receipts for raw members

## The problem

A raw member's `delivered` and `close` rest on ACKs, and said `Ok` for messages that then [died with their gateway](bugs/admitted-1-acknowledged-then-killed.md) or [their log](bugs/admitted-2-acknowledged-then-log-lost.md).
We had called that [a limit](limits-of-raw-groups.md). The loss is one, but the `Ok` is not: a gateway can withhold one ACK, and give an error in its place.

## The design

**A member's FIN is acknowledged only once what it has published is logged, or behind a stop.**

- Each packet with that FIN is withheld, by the means that [discarded data](discarded-data.md) already had. Later ACKs stop short of it for one probe timeout, so a healthy log costs no false loss.
- It is released once the reader has gone, and the seat has nothing unconfirmed. The seat tells the connection, so nothing polls.
- At a loss, or after 2.5 s, a stop with code 3 goes ahead of every ACK until it is acknowledged. It is kept apart from the stream, which may be over by then.
- A graceful close or a drain waits for that. A move already waits for the log, so nothing is added to the saved form.
- It has no timer. The peer repeats the FIN, and the clock is read at each copy.

## The options

| Option | Outcome |
|---|---|
| [The first prototype](resuming-rooms.md#honest-receipts-for-stock-phones), which released the ACK when the member's feed ended | A phone would hang if the application never finished, and had `Ok` after code 3. Not taken up. |
| Stop the stream after 1 s | Any gateway's death stops some logs for that long. Only reasoned. |
| Stop it after 3 s, by a timer | The copies of a FIN come at doubling intervals, so 2.5 s with no timer gives 2.5 to 5 s. That is within Chromium's 6 s, and needs no new timer in every connection's list. |
| Wait for a reader that does not read, and then stop it | A server that only writes to its members would fail each of their streams. So while the seat has room and nothing unconfirmed, the first copy after 100 ms is acknowledged. |
| Withhold the ACK of every message | It would also cover a stream that is never finished. But each wait of a log would shrink every speaker's congestion window, stall its other streams and look like a dead gateway, and each message would cost a wake-up. Not built. |
| A frame by which our own client asks for receipts as it closes | It would cover that case for our client alone, for a round trip in each close. It needs a transport parameter. Not built, and the next thing to try. |

We first forgot a FIN once the wait for its reader was over. A probe can have the same frame twice, so the second began the wait again, and the phone never had an outcome.
`a_relay_that_reads_nothing_does_not_leave_the_phone_without_an_outcome` shows that.

## What it costs

Nothing was timed on real processes.

- While a log stands still for more than a probe timeout, a leaving member's FIN counts as lost, which is a congestion event. The prototype had 5,568 of those in one kill among 400 phones.
- A phone that sends nothing else meanwhile hears no ACK, so after a second it may take its gateway for silent.
- A member that leaves while its room takes nothing for over 2.5 s gets an error, although its messages may still be heard. `a_member_that_gets_code_3_with_more_than_its_share_unread_is_still_heard` had demanded `Ok` there, with two of three gateways paused. It now demands the stop, and still that every message is heard.
- On a gateway of a cluster, each FIN looks at its connection's seats. Each use of any connection tests one more pointer.

## What is left

A false `Ok` remains for a stream that is never finished, a FIN that comes before the join, bytes that the application leaves unread for 100 ms, and what it publishes after it has read the end. The answering FIN covers all of those.
`a_close_is_not_ok_before_the_log_has_an_unfinished_streams_messages` and `a_finished_stream_is_not_delivered_while_its_relay_reads_nothing` are expected to fail.
