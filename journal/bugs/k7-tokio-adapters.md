# K7, clientfixes-9: a take-over amid tokio's `write_all`, `read_exact` or `copy` repeated or lost bytes

**Found by** a model that tested the fixes to the clients. The client read 4,032,768 bytes of a 4,000,000-byte answer, with a clean FIN.

**Cause.** These loops keep their place in the task's stack, and the library sees only `poll_read` and `poll_write`. Those come from a
correct loop over `read` or `write` too, which may keep its place in the listener's bytes or have none. So it looked as if one of the two had to suffer.

**Fix.** The two are told apart before they reach the trait. tokio's seven cancel-safe calls are now also the streams' own methods, which Rust
prefers, so a program that calls them is unchanged and marks nothing. Whatever still comes through the traits marks its half once bytes
move. A `save` on that half clears the mark, since its borrow shows that no call has the half. A FIN clears it too.

The successor resets a marked sending half, and a marked reader gets an error and stops its peer, with a warning. The connection stays. Version 1 has no mark, so there the
predecessor does both in its pause. That covers `send_all` too. The first form of this [lost bytes itself](cuts-1-3-5-unsaved-readers.md).

| Option | Why not |
|---|---|
| Mark a short write that is followed by a waiting one | `copy` and `BufWriter` wait with nothing taken, and `copy` may wait in another's call. |
| Have the take-over wait for such calls | A reader of half a message may wait for ever, and at any moment some stream is in one. |
| Pass what was read since the last `save` as unread | A loop that acts on each message and saves nothing would act twice. |
| Make `read_exact` and `write_all` the streams' own too | A head and a body by two calls with no `save` between would break in silence again. |
| Fail every stream that has ever used the traits | It breaks programs that save correctly. |

**Limits.** A `save` is believed. One that leaves out what a `BufReader` has read ahead makes the same calls as one that includes it, just
as with the rest of a chunk from `recv`. A predecessor of ddf82da keeps no marks.

**Tests.** `a_stream_in_the_middle_of_tokios_write_all_repeats_nothing`, and `src/tests/take_over_tokio_io.rs` for `read_exact`, `read_u64`, `read_to_end`, `copy`,
`BufReader`, `BufWriter`, a codec, another task's `save` and version 1. Six failed without the marks, and `cancel_safe_calls_need_no_save` without the streams' own methods.

**Cost.** With `carry_over`, two locks for each call through the traits; not measured. A stream that used an adapter and has not saved since fails even if
nothing was under way. So does one whose cancel-safe calls go through a generic reader or writer with no `save`. With version 1, a take-over that fails
after the pause has still cost those halves.
