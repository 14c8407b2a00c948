# A drain in a `select!` loop never closed anything (handles-4)

**Found by** a model that tested the async handles.

**How it showed.** With a tick of 100 ms beside `listener.drain(100, 3 s)`, all 20 clients were still open after 15 s.

**Cause.** Each call replaced the running drain, with a new start and a later deadline.

**Fix.** A further drain can only bring the deadline forward or raise the rate, and the first code stands. Connections that are already being
served learn of the earlier deadline, and so are still flushed before it.

**Tests.** The two about a second drain in `moorline-core/tests/faults/drained_transfers.rs`.

**Cost.** A drain can no longer be prolonged.
