# A handler that waits for a whole message

## The problem

The manual said: to wait for a whole message, take nothing. Above the first window, 32 KiB, such a handler stood for good. In a review, 30,000 bytes
were answered, and 40,000 stood for 90 s with no error and no line in the log. The manual also said that bytes which are left slow the peer, and programs do that on purpose.

Both handlers return 0 for a full window. One needs more credit, and the other must not get it.

## No rule can serve both without asking

Take a handler that waits for a message of 9 MiB, and one that has paused for an hour. Until the hour is over, both make the same calls. A transport that gives the first an error
in any shorter time gives it to the second too, and one that grows for the first grows for the second. So one kind of program has to change. We chose the one that can be told by an error.

## Options

| Option | Verdict |
|---|---|
| Grow only for `reserve_window`, as before | The silent stall. |
| Grow for every full window, and fail at once at the widest | Not built. A reader behind a disk that is slower than the network would reach 8 MiB in its first pause, and fail. |
| Take a call of `resume_reading` as a sign that the handler paces itself | Not built. The first pause comes before that sign. A handler that paces and also waits for whole messages would stall in silence again. |
| A call `pause_reading`, kept in the stream | Not built. It is one more state for compaction and the record, and a predecessor would not have set it. |
| **Ask `Handler::is_paused`, and only when the peer has no credit** | Chosen. The transport keeps nothing, and an ordinary message pays one comparison. |

The transport knows three pauses without asking: the stream waits for its own `on_writable`, its member waits after `Full`, or it owes deferred credit. So the manual's echo and relay are unchanged.

Any other full window doubles at once. At the widest, the stream is stopped only when nothing has been taken for the idle timeout. Housekeeping offers the bytes again every 10 s, and that
offer is what is judged. So there is no new timer, a window that could not grow while memory was short grows later, and a stream that stalled in a predecessor goes on.
The same visit ends halves of messages that fill a `receive_limit` between them, unless a paused stream holds some of it.

## What it costs

- A handler that pauses without saying so may hold `stream_window_max` in place of 32 KiB. It still slows its peer and loses nothing, but gets an error if it takes nothing for 30 s.
  One of our own tests showed the first: a reader that took a ration each 100 ms held more, and was no longer reset as too slow. It now says that it has paused.
- A message of 8 MiB takes eight doublings, each a round trip. `reserve_window` spares them.
- The error for a longer one comes after 30 to 40 s.

## Elsewhere

WebTransport forwards the question, and has the same test. The handles take every byte into an inbox, and `read_exact` and `recv_to_end` return credit as they go, so they never had the stall.
The C interface reads by the handles, and has no call that waits without taking. `received_reset` does wait without reading, and says so.

The tests are in `moorline-core/tests/streams/whole_messages.rs`.
