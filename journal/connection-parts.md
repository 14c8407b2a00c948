# A connection in parts

**Problem.** `Connection` was one struct that any of two dozen files could change. To know what a path migration touched, one had to
read them all. It had no assertion of any invariant, and `connection/`, `endpoint/` and `partition/` each imported the other two.

| | c359ef6 | 07165aa | After retransmission became a type |
|---|---|---|---|
| Fields of `Connection` | 31 | 24 | 24 |
| Its methods | 203 | 215 | 201 |
| Files with an `impl Connection` | 24 | 23 | 21 |
| Debug assertions in `connection/` | 0 | 26 | 26 |
| Lines of `connection/` that name `crate::endpoint` or `crate::partition` | 7 | 0 | 0 |

The count of methods hardly fell. Datagrams, priorities, silence, feeds and snapshots came in the same days, and each added calls that
only pass on to a part. What changed is what a method can reach: the rules of paths, IDs, closing, loss detection, idling, the
handshake and streams are in types that cannot name the connection. The one exception is a group's `Supplier`, which streams store.

| Part | Owns | Is lent |
|---|---|---|
| `PathManager` | The route, its amplification budget, validation, and each path's connection ID | `PathContext`, or `PathView` where it only reads |
| `ConnectionIds` | Both ends' IDs, and the epoch of each of ours | `Minter` |
| `Lifecycle` | Winding down, closing and draining, and the CONNECTION_CLOSE frame | Times and counts, by value |
| `Recovery` | RTT, bytes in flight, the PTO, the controller and the pacer | One space, and `AckContext` |
| `Idle` | The idle, keep-alive and silence timers | `IdleContext` |
| `Handshake`, `PostHandshake` | The early spaces, TLS, Retry and early repeats. Then tickets and HANDSHAKE_DONE | Packets and parameters, by value |
| `Retransmission` | Nothing. It has the rules for probes and for each frame's loss | The spaces, and the parts that own frames |

`Retransmission` is eight references, so an ACK of stream data does not build one. `Recovery` could not take those rules, because
streams import it.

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
Seeds 1 to 600 did so for retransmission, the handshake's rules and the cycles below, once two renamed words in the traces were mapped.
Under cachegrind, crowd 0 took 12,280 million instructions before those and 12,284 million after. Functions of `connection/` took
0.13% more and those of the whole core 0.09% less, as inlining shifted.

## Cycles

A cycle here is a folder that a sibling imports, and that imports it back, directly or through other siblings.

| Where | Cut by |
|---|---|
| The simulator's `app/`, `check/` and `run/` | Random choices, addresses and the injected panic are files below all three. |
| `handshake/`, `streams/` and the context | A TLS job belongs to `tls/`, and `establish.rs` applies the peer's parameters. |
| `congestion/` and the pacer | `Pace` is the controllers'. Passing the pacer a window and a pace in place of `&Limits` also cut it, but added 8% to `Recovery::on_sent`. |
| `linux/`, `udp.rs` and `socket.rs` | The back end's trait has its own file, and Linux's options are under `socket/`. |

Two remain, each through files of the parent folder. `endpoint/group/` queues an `Operation`, which can hold a group's subscription.
The load generator's `phone/`, `network/` and `results/` each read `world.rs`, which holds their shared state.

## Repeated code

A search for runs of six like lines found 89 pairs, nine of them alike to the letter. Those are the C# mirrors of C enums, the two
crypto providers' tables, wrappers that forward a trait, and lists of parameters or fields. None was merged.
