# web-13: a session's stream was heard of after its stop

**Found by** a model that tested the endings of streams, in random use of a WebTransport client. Servers had it too.

**How it showed.** A handler stopped a stream in `on_stream_opened`, and was then given its empty FIN, or its reliable bytes and its reset.

**Cause.** The layer keeps the ending of a stream that ends before it is announced, and tells it from that copy. The stop went to the transport, which may have freed the stream already.

**Fix.** While it announces such streams, the layer has the turn note what is stopped or discarded, and tells no ending of those receiving halves.

**Test.** `a_stream_that_is_stopped_as_it_is_announced_is_not_heard_of_again_although_it_had_ended` failed without the fix. The finder had no script.

**Cost.** One more word in a `Turn`. Not timed.
