# dials-6: a turn's post passes what the same call has sent by the stream's writer

**Found by** a model that tested the clients and connectors. 0.2.0 has it too. **It is open.**

**How it shows.** `writer.try_send(A)` and then `turn.post(B)` gave B, A in 20 of 20 runs.

**Cause.** A writer's calls are queued, even on the worker's own thread.

**What failed.** I queued such a post behind whatever its writer had queued. But a thread that has a message posted, and then finishes the writer, has its FIN in the queue when
that message runs. Its post was then refused, and `a_new_writer_keeps_one_threads_calls_in_order` lost a byte. The queue does not say which thread made a call. Refusing every post beside a writer would break that program too.

**Untried.** Mark the calls that a writer makes within a turn, and apply those ahead of the post.

**Test.** `a_turns_post_follows_what_the_same_call_has_sent_by_the_streams_writer` is expected to fail.
