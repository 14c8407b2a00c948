# dials-6: a turn's post passes what the same call has sent by the stream's writer

**Found by** a model that tested the clients and connectors. 0.2.0 has it too.

**How it shows.** `writer.try_send(A)` and then `turn.post(B)` gave B, A in 20 of 20 runs.

**Cause.** A writer's calls are queued, even on the worker's own thread.

**What failed.** I queued such a post behind whatever its writer had queued. But a thread that has a message posted, and then finishes the writer, has its FIN in the queue when
that message runs. Its post was then refused, and `a_new_writer_keeps_one_threads_calls_in_order` lost a byte. The queue does not say which thread made a call. Refusing every post beside a writer would break that program too.

**Fix.** The worker's thread notes what a writer queues while its own connection's handler runs. If the running call is among those, a post first applies them.
My first version did so for any call of the turn, and lost the same byte again: one closure's `finish` refused the next closure's post, which had been queued first.

My second had [ledges-7](ledges-7-finish-passes-a-closure.md).

**What remains.** If another thread's write to that stream waits behind a message or a closure, the writer's calls stay behind it, and the post passes all of them.
`a_turns_post_follows_its_own_write_although_another_threads_waits_behind_a_closure` is expected to fail.

Queueing the post behind them would pass that test, and I did not build it, since no order is right. Call the closure's own post X, the other thread's write W, and the running
call's two A and B. The other thread has X before W. The writer has W before A, and the call has A before B. But the closure cannot run inside the call, so the handler makes B before X.
Queueing B only moves the fault, to two of the handler's own posts, which is the likelier pair to matter. Refusing B breaks no order, and loses it for a program that ignores a post's result.

**Tests.** `a_turns_post_follows_what_the_same_call_has_sent_by_the_streams_writer` was an expected failure. The test after it has further messages in the queue.

**Cost.** Two stores to a thread-local for each call of a handler, and a load for each post and send. Not timed.

## Closed: one owner

`Turn::post` now fails on a stream that a writer has. The thread-locals are gone, and so is the part of `batch.rs` that served them. The rest of that file stays: a turn's `finish`, `join` and `close` must still follow posts that other threads have queued.

My first version only returned the error. `a_new_writer_keeps_one_threads_calls_in_order` then read "134" and a clean FIN, since its closure ignores its post's result, as most programs do. So the stream is reset too.

`ConnectionRef::post` may still write beside a writer. It is in the same queue, so it has one order.

**Tests.** `a_turn_cannot_post_to_a_stream_that_a_writer_has_and_both_ends_hear_of_that` plays the scene of the expected failure, and replaces four tests of the old order.
