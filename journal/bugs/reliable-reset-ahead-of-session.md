# A reliable reset ahead of its session loses its bytes

**Open.** A stream's bytes and its RESET_STREAM_AT arrive before the session's request. The application gets the reset, and is never offered the bytes.
The stream does not look whole.

**Cause.** [A reset is due](../reliable-reset.md) once the reliable bytes have been offered. The layer was offered them, and left them for an application
that did not exist yet.

| Option, none built | |
|---|---|
| The layer copies the bytes | They would leave the memory budget, for a peer that nobody has accepted. |
| Leave the reset's packet unacknowledged | The peer takes that for loss, and the transport would have to know a session's stage. |
| A layer says that it has only put an offer off | It is the cause's own fix, and a new state of the reader and its record. |
