# A post from `on_stream_opened` went ahead of WebTransport's prefix

**Found by** the reviewer of the transport, a model, by reading. The peer got `hello` and then the prefix, so a browser would not have known the stream.

**The cause.** A `StreamOpener` queued the opening and the prefix apart, and the handler is told of the stream between the two.

**The fix.** The opener only reserves the prefix's room. The opening itself writes the prefix, before it tells the handler.

**The test.** `a_handler_that_greets_an_openers_stream_does_so_behind_the_prefix` failed before.

**The cost.** None.
