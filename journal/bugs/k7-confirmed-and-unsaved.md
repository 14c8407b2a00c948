# K7: a take-over lost what an adapter had taken of a confirmed stream (narrowed)

**Found by** a model that tested [the guard against tokio's adapters](cuts-1-3-5-unsaved-readers.md).

**How it showed.** A task had read an upload with `read_exact`, and had yet to store it. The sender had been told of delivery, and only the new reader got an error.

**Cause.** The take-over waited 5 s for such readers, and then went on. It also looked only before it began to copy, and a busy server has new ones by the freeze.

**Fix.** It waits in the freeze too, when no new stream can arrive, and looks once more in the pause. If the peer would never hear of the loss, it does not commit. The freeze first offers the handles each
stream that has arrived whole, since one that the worker still held looked as if a stop could tell its sender. That last step is by reading, and has no test.

| An unsaved reader of a confirmed stream | The freeze waits | Then |
|---|---|---|
| One-way, or its answer is finished or was stopped, or the connection has ended | 300 ms | The take-over fails, and names the cause |
| With unread bytes, for version 1, which would drop them | 300 ms | The same |
| Its answer is still open, or [its task waits for that to arrive, or has dropped the reader](settles-1-2-whom-a-deploy-waits-for.md) | 20 ms | `PlaceLost`, as before |

**Why the last row stays.** Those bytes cannot simply pass. Two programs call `read_exact` and then wait. One has stored the record, and the other is waiting to. Nothing that the library sees differs, so
reading them again doubles the first one's record, and not doing so loses the second's. The same holds for a `save` that leaves out a `BufReader`'s read-ahead. So the only right course is not to commit.
But a task with an open answer usually waits for its peer: an echo for credit, and a subscription for good. Any one phone could then forbid every deploy. That phone does hear, when the failed task drops its answer.

| Option, not built | Why not |
|---|---|
| Keep what was read since the last `save`, and give it again behind an error | `copy` never saves, so it is the whole upload, or else a ring for each stream. A task that leaves at the error loses it all the same. |
| Hold new reads back before the freeze | Every such stream would stall for as long as the slowest task. |
| Withhold the FIN's ACK until the reader has saved | It has often been sent before the first read. |

**Tests.** `a_take_over_fails_rather_than_lose_confirmed_bytes_of_a_one_way_stream`, `or_of_a_peer_that_has_left`, `no_confirmed_upload_is_lost_although_some_reader_is_always_unsaved` and
`a_roll_back_fails_rather_than_lose_unread_bytes_and_then_fails_no_reader` all failed without the fix. `confirmed_bytes_stay_readable_behind_a_lost_place` no longer closes its phone first, since that take-over now fails.

**Cost.** A program that keeps such a stream and never saves cannot be deployed by a take-over until it does. Nor can one under load whose tasks need over 300 ms between a read and its `save`. For programs that use the traits, the freeze looks
at their connections at least twice, which was not timed, and lasts as long as their tasks need.

The last row [was closed later](watches-1-2-6-unsaved-bytes-forbid-a-commit.md), by holding new reads back.
