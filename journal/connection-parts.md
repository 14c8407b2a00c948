# A connection in parts

**Problem.** `Connection` was one struct that any of two dozen files could change. To know what a path migration touched, one had to
read them all. It had no assertion of any invariant, and `connection/`, `endpoint/` and `partition/` each imported the other two.

| | Before | After |
|---|---|---|
| Fields of `Connection` | 31 | 24 |
| Its methods | 203 | 201 |
| Files with an `impl Connection` | 24 | 21 |
| Debug assertions in `connection/` | 0 | 26 |

The count of methods hardly fell. Datagrams, priorities, silence and feeds came in the same days, and each added calls that only pass
on to a part. What changed is what a method can reach: the rules of paths, IDs, closing, loss detection, idling and streams are in
types that cannot name the connection.

| Part | Owns | Is lent |
|---|---|---|
| `PathManager` | The route, its amplification budget, validation, and each path's connection ID | `PathContext`, or `PathView` where it only reads |
| `ConnectionIds` | Both ends' IDs, and the epoch of each of ours | `Minter` |
| `Lifecycle` | Winding down, closing and draining, and the CONNECTION_CLOSE frame | Times and counts, by value |

A part returns what happened, such as `Validated`, and `migration.rs` or `close.rs` tells the others. What a connection promised its
peer is stored in it, and not read again from the endpoint's settings, so that it could be carried to a process with other ones.

## Cutting it loose from the endpoint

A handler's `Turn` is made of the connection and its context, and needs the endpoint. So the context held the endpoint.

| Option | Outcome |
|---|---|
| A type parameter on `Context` | Not built. It would reach `Connection` too, through the application that it holds, and so nearly every signature. |
| A second context beside the first | Not built. Every path that may run a handler would pass on an argument that it cannot use. |
| A `Host` trait for the twelve things that a connection asks for (kept) | None is on an ordinary packet's way. The layers above get the endpoint back by a downcast, which is the wart: one checked cast for each use. |

A moving connection's scheduling state is opaque to the endpoint in the same way.

## Showing that nothing changed

Seeds 1 to 1,500 of the simulator gave the same traces, byte for byte, before and after paths, IDs and closing became types.
Seeds 1 to 500 did so for the cut.
