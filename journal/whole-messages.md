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

## Two regressions, found by a second reading

**A handler of 0.2.1 that paused still compiled,** and was then taken for one that waits for a message. A released program may break only by an error.

| Option | Verdict |
|---|---|
| Take a handler for paused unless it says otherwise | The silent stall again. |
| Make `is_paused` a required method | Every handler breaks, of which this repository alone has 135, and few of them pause. |
| **Rename `resume_reading` to `offer_again`** | Chosen. A pause with a full window ends by that call, so its program no longer compiles. |

A pause can also end with the stream's own `on_writable`, which was known already, or its `on_send_ended`. A stream whose own half is finishing is now never stopped, though its window grows.
A handler that leaves a stream for good, and calls none of these, still compiles. Its stream is stopped with an error at both ends.

**With a `receive_limit` and a slow rate, a stream was stopped although its message fitted.** Only paused siblings counted as going on, and not those with bytes that wait for the rate or behind a gap.
Of 14 simulated scenes, 6 had an `Overflow` before, and one after. In that one, eight messages of 20,000 bytes do not fit 128 KiB.

A quarter of the simulator's seeds with ample memory now have readers that take nothing until five windows have come. 4,600 seeds passed. No planted bug shows that they would notice a window that fails to grow.
