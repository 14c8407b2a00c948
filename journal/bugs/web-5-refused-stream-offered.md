# A refused unidirectional stream was offered and confirmed

**Found** by a model that tested browsers. A handler stopped each of a session's streams in `on_stream_opened`. It was offered the bytes of 20 of 20, and their sender was told "delivered".

**Cause.** Such a stream is announced once the layer has read its prefix. The rest of that frame, and its FIN, had counted as arrived by then, and the layer passed them on without asking.

**Fix.** The frame is taken as two: the prefix, and then the rest, which so meets the stop or the close as any later frame would. Bytes that had overtaken the prefix are not offered to a reader that has gone.
They came before the stop, and may be confirmed. So may those that end a prefix which is both split and longer than it need be.

**Tests.** `bytes_that_come_with_the_prefix_of_a_stream_that_is_refused_are_neither_offered_nor_confirmed` and `bytes_that_overtook_the_prefix_are_not_offered_to_a_handler_that_refuses_their_stream`. The finder's script and its control pass.

**Cost.** One comparison for each STREAM frame, and one more offer to the layer for each of a page's unidirectional streams. Not timed.
