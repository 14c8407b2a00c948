# Where a stream's window starts

## The problem

Every stream climbed from 32 KiB. On a warm connection 50 ms away, 100 KiB took 154 ms and 1 MiB 310 ms, where quinn's
fixed 1.25 MB window took one or two round trips. A reader that left a partial message unread never got a wider window
at all: one simulated transfer took 5.15 s.

## Options

| Option | Verdict |
|---|---|
| A large initial window, as in quinn | Not built. Credit cannot be taken back, so any stranger could fill it on every stream. |
| Send credit when a stream is opened | Not built. The frame would tell the peer of a stream that has not been used. |
| **Remember the widest window that a stream earned** | One number a connection. A stream of ours gets it with its first bytes, in the same packet. A peer's stream gets it at its first raise. |

In the simulator a warm fetch went from three round trips to one, and a warm upload from 5.5 to under 2.5. The upload's extra
round trip is the price of not trusting a stream that has sent nothing.

## What bounds it

- A new stream starts from at most `stream_window_max` divided by the open streams, so that many share one window's worth.
- No window grows past a sixteenth of the memory budget. A test has a peer use all its credit at once.
- `receive_limit` bounds a connection's unread bytes. It is off by default, because with it one unread stream can stop its
  siblings.

The README's echo hung above 115 KB because it sent everything before it read. No window cures that, so it now does both at once.
