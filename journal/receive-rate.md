# A limit on each player's rate

## The problem

An application could slow a flooding player only by leaving bytes unread and running a timer of its own, or on the handles by sleeping in every reader.

## Options

None of the losers was built. Each fails by arithmetic or by reading.

| Option | Why not |
|---|---|
| Pace MAX_DATA | The handshake has given 32 MiB before the application knows who the player is, and credit cannot be taken back. |
| Pace MAX_STREAM_DATA and MAX_STREAMS | The first burst is 128 streams of 32 KiB, and a limit of 1 KB a second would act in steps of 16 s. |
| Drop packets beyond the rate | They come again, and take the ACKs of our own data with them. |
| Cut each offer, and treat the rest as left unread | Closes, drains and take-overs take such bytes as ones that the application has seen. A reader on the handles would have lost them. |
| **Ration what is offered, as [a short turn](backlogs.md) does** | Bytes that wait are in a state that all of those already handle. They hold the stream's credit, and an unfinished stream holds its place in the count. |

## Details that mattered

- **Bytes are charged when they are first shown, not when they are taken.** A handler that waits for a whole message, or resumes a stream, used to be shown everything next. That would have been a way around the limit.
- **A stream's end counts as 100 bytes**, and so do a reset and a datagram. Empty requests would otherwise be free.
- **Datagrams may use only half of the bucket.** They are charged on arrival, and would always come before the streams' next turn.
- **All of a connection's stream events wait together**, which needs no timer and no flag: the time to wake follows from the bucket. Its debt is at most a second, so that they are never late by more.
- **A close or a drain lifts the limit for streams, and a record counts all that has arrived as shown.** P1 comes before the limit. What passes is bounded by the windows, except that a drain lasts until its deadline.

## The cost

The bucket is in the cold part, so a connection without a limit loads nothing new. One with a limit takes the general code for every packet, and its bytes are copied once before they are offered. That was not measured.

The tests are in `moorline-core/tests/streams/receive_rate.rs`. One seed in 13 draws limits, and the rule `receive rate` judges them. They showed two things that the text above glosses over: the last piece can overdraw the bucket by 48 bytes, and at 200 bytes a second a resumed reader waits half a second for each reset that is ahead of it.
