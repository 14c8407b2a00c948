# The C interface

## The problem

Harbor's phones run Unity, Swift and Kotlin, and had only a Rust crate. What went wrong for other stacks' bindings set the
design: callbacks that work on Mono and not under IL2CPP, threads that outlive a reload of the scripts, a finaliser that frees what
another thread uses, a second copy of a cipher library in the same program, and a header older than its library.

## Choices

| question | options | chosen, and why |
|---|---|---|
| What it stands on | A `Handler` of its own, or the async handles | The handles. A handler would have needed its own inbox, credit and accounting: the handles written again. |
| Handles | Pointers, or numbers in a table | Numbers with a generation (`slotmap`), under one lock. A stale or twice-freed pointer cannot be detected, and a phone has no contention. |
| Events | Callbacks, or a queue | A queue. Each handle has a waker that puts its number there, and `poll` asks that handle what happened. So no executor runs, and only SEND_FAILED comes for a handle that was freed. A parent's last event [follows its children's](bugs/clients-1-closed-before-readable.md). |
| Received bytes | Lent, or copied | Copied into the host's buffer. A loan needs a rule for its end, and C# would have to wrap it. |
| Structures | Versioned functions, or a size field | A size field, with zero as every default. |

## What it costs

One 64-byte echo at a time through c359ef6's gateway on loopback, polled without rest. Each figure is the median of 1,000, in µs.
The three rounds took turns, on a busy machine.

| Rust handles | C | C# on Mono | C, on the host's thread |
|---|---|---|---|
| 107, 72, 90 | 91, 74, 100 | 63, 83, 103 | 34, 41, 35 |

Neither layer shows above the noise. Waking the client's thread is more than half of an echo, and `host_thread` saves it. The
default is still a thread, since a game that polls once a frame would hold its ACKs for the frame, and through a loading screen.

The shared library is 2.5 MB stripped at `opt-level = "s"`, with the platform's trust store.

## What failed

- **A WRITABLE event woke its own stream again,** to have the other half looked at. A host that answered each event with a send then
  always had another event, and on the host's thread `poll` never got as far as the socket. The test of a large upload spun for ever.
- **Cargo's static library exports every name** of the standard library and of ring. `build` links it into one object and keeps only
  `moorline_*` global, and the check links a second Rust library beside it.
- **Reading after one's own close** gives `CLOSED` on each open stream, before the connection's event. The first example took that
  for a failure. The guide now says so.

## Other platforms

The library type-checked for Windows, Android, iOS and macOS after one change, an `if let` guard that Rust 1.93 lacks. ring's C cannot
be compiled without each SDK, so the check replaces its build script. Setting the compiler to `true` did not work.
The tests pass under qemu on aarch64, and under wine, where Rust's start-up objects and `bcryptprimitives.dll` have to be supplied.
Nothing was run on a phone, in Unity or with 32 bits.

## A first user's trial

A model that had read only the manual and the header wrote a C and a C# program outside the checkout, at 9dc4e12. Each
played a match of 600 checked messages through three rebinds and a take-over, three times, and the C one three times more under the
address sanitizer. All passed, with a worst delay of 9.2 ms. What was awkward:

| It met | Now |
|---|---|
| `Stream` clashed with `System.IO.Stream`, and `Event` would with Unity's | `QuicStream` and `QuicEvent` |
| Handles had no `==` | They have, and key a dictionary |
| The C# snippet was not a program | The package's README has one, which CI runs |
| A dead port took 9 s, with no setting | `handshake_timeout_ms` |
| A path in `trust_pem`, a refused ALPN, a rebind's address in use, and a gateway's, gave errors without the remedy | Each names it |
| The default ALPN and keep-alive, and a rebind's form, were not in the header | They are |

## Growing it

The config and the stats begin with their size, and simply grew. 0.1.0's event has no size, and its programs pass uninitialised memory.

| Option | Outcome |
|---|---|
| A macro that adds `sizeof` to each call of `moorline_client_poll` | It breaks a program that loads the library itself and keeps the function in a member of that name. |
| Infer the event's size from the config's | A binding in another language may declare one structure anew and not the other, and would have its memory overwritten. |
| **A second function that is told the size** | `moorline_client_poll` writes 32 bytes for ever. |

`check` builds `match.c` against 0.1.0's own header, and a program with guard bytes behind each structure.

The failover's settings are in the client's config, since a structure of their own would have needed a second `moorline_connect_any`.

| The shared library, x86-64 Linux, profile `phone` | Bytes |
|---|---|
| 0.1.0 | 2,977,888 |
| With names, routes and TCP | 4,273,968 |
| The same without the feature `tcp` | 4,054,944 |
| With TCP, once only a cluster named the code of moves and records | 3,714,736 |

We had blamed the WebSocket library, but TCP is only 0.22 MB, so it is on by default. A client had been linking what only a gateway in a cluster can run.
Of what is left, the connection's and the partition's own code is the largest part.
