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

## Showing that nothing changed

Seeds 1 to 1,500 of the simulator gave the same traces, byte for byte, before and after paths, IDs and closing became types.

## Not done

`connection/` still imports `Endpoint`, `Service`, `Usage` and `Accounting` from the layers above it.
