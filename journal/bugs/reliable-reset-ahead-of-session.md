# A reliable reset ahead of its session loses its bytes

**Fixed.** A stream's bytes and its RESET_STREAM_AT arrive before the session's request. The application gets the reset, and is never offered the bytes.
The stream does not look whole.

**Cause.** [A reset is due](../reliable-reset.md) once the reliable bytes have been offered. The layer was offered them, and left them for an application
that did not exist yet.

| Option | |
|---|---|
| **The layer copies the bytes** | Chosen. The transport keeps them until the reader has heard of the reset. The copy is charged to the memory budget, and counts among the 16 early streams. |
| Leave the reset's packet unacknowledged | The peer takes that for loss, and the transport would have to know a session's stage. |
| A layer says that it has only put an offer off | It is the cause's own fix, and a new state of the reader and its record. |
