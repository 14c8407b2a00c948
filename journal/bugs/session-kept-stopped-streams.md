# A session remembered every stream that was stopped as it opened

**Seen** by reading the code. A bidirectional stream is announced before its prefix is read. A handler that stops or discards it
in `on_stream_opened` gets no more events for it, and neither does the layer, so its entry stayed for the session's life. That
is 16 bytes a stream outside the memory budget, and a take-over's record grew from 902 bytes for 10 streams to 3,838 for 500.

**Fix.** Before the list grows, it drops the bidirectional streams that have no reader. Telling the layer of each stop would
have needed a new event for every handler.

A refused session was also missing from the metrics, which showed a completed handshake and a close by the application. It now
counts in `handshakes_refused_total` too, like a connection that `admit` refuses.
