# Defaults in streams, closes and drains

A review listed caveats behind which a default loses, misleads or leaks. These are the ones about streams and endings.

| Default | Now |
|---|---|
| A whole message over 32 KiB stalled | [Fixed](whole-messages.md). |
| Any origin's page could connect | Fixed. |
| A drain's code ended a failover | Fixed. |
| Two ends wait for each other | No safe end exists. It is logged and counted. |
| A reader is dropped with bytes unread | No safe one exists. It is counted. |
| A client or listener is dropped with bytes unsent | No safe one exists. It is logged. |
| A drain waits for members, or cuts them off | Unchanged, since both cures are worse. |
| Code 0 has three meanings | One is now told apart. |
| `delivered` for pages | [A limit](limits-of-endings.md#known-6-delivered-for-a-page). A close now has a third value. |

## Origins

A server with WebTransport does not start without `origins` or `any_origin`. An `admit` hook does not count as the choice: one that checks only a token would leave the hole open in silence.
A default of local pages only was rejected too, since an upgraded server would start, and then refuse every real page. An origin that no browser could send, such as one with a path or a default port, is refused at the start.

A request with no `origin` header passes. Browsers always send one, and any other client can forge one.

## A drain's code

A failover stopped at any code but 0, so `drain` with a code such as 503 sent every phone home. We made it dial again if the close's reason is the drain's, and took that back: the manual of 0.2.1 offers such a code as the way to end a failover, and a program that uses it would have changed with no error. `ConnectionError::is_drain` stays, and a session of rooms dials again after any drain.
The notice would not do as the sign, because a phone with no unfinished stream gets none. A server that wants its phones to stop closes them with a code of its own.

## Two ends that wait for each other

An end that sends a megabyte before it reads, and one that sends while its reader has paused for a minute, look alike. An error would end the second, which is healthy.
A larger window only moves the size at which the first hangs, and lets any stranger who does not read fill it. So each end logs one warning, and counts `blocked_both_ways_total`,
when a stream has had no credit either way for the idle timeout.

## A dropped reader

The bytes were acknowledged before the drop, and an ACK cannot be taken back. A drop cannot wait, and there is nobody left to give them to. To withhold ACKs until the application has read
would make every slow reader a lossy path. So the peer is stopped, as before, and `readers_dropped_unread_total` counts the drop unless it followed `stop` or `discard`.
The log's line is at debug level, since any stranger's bad request causes one. Only an answer from the application is a receipt.

## A dropped client or listener

A drop that waited for delivery would block a runtime's thread for up to `close_timeout`. One that left a thread behind would not outlive `main`, which is the usual case.
Every stream's handle gets an error already, but the program that exits holds none. So each worker logs one warning, with the number of connections that had unacknowledged bytes.

## Members in a drain

The review proposed that `join` make a stream lasting, and that the drain finish it. We built neither.

- **Lasting.** It would cut a member off after one second in place of the deadline. That loses more messages, to make a drain faster. Waiting is the side that loses least.
- **A FIN from the drain.** A room's FIN is the phone's receipt. One that the drain sent could cross the phone's last message and its own FIN, which the close discards. The phone would hold a receipt for a lost message.

So a drain waits, and a member that it cuts off gets no FIN and an explicit error. The server's `close_delivery` is `Unknown`.

## Code 0

A stream's code and a connection's code are apart on the wire, and a reset or a stop is an error whatever its code. So `dropped_code` of 0 can never read as a clean end. Another default would change what phones in the field see, with no error to tell of it.

For a connection, 0 is a clean close, the last handle's drop, which is the same graceful close, and a reason to dial again. A needless dial loses nothing, while a failover that ends leaves a player offline. So that stays.
What an application could not see was whether the close was a drain, and `ConnectionError::is_drain` now says so.
