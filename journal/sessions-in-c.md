# Sessions in C and C#

## The problem

Most phones run Unity or an engine in C++, and rooms that resume had only a Rust client. A game on the C library had to frame its
messages and rejoin by itself, and lost what a killed gateway held. The rules were not to be written again, so C wraps
[the Rust session](sessions.md), and C# wraps C. It follows [the C interface's habits](c-interface.md).

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A room's events | In the client's one queue, with a lent pointer. Or ROOM_READABLE, and a call that copies. | The copy. A loan ends when any thread polls or frees, and a room that is not read must be able to wait alone. It costs about 20 µs for 60 KB. |
| Who is present | Names with lengths in the buffer. Or one event for each. | PRESENT events. The host parses nothing, and a list of 1 MiB needs no buffer larger than a message's. |
| The sender's name | In the buffer, or in the event | In the event, as 256 bytes with a zero. The buffer then has only the message. |
| Tokens | A callback, or an event | TOKEN_WANTED, since IL2CPP and reloads break callbacks. Only the newest login is kept, which bounds that queue at one. A late token gets WOULD_BLOCK, since the race is not the host's fault. |
| A full outbox | WOULD_BLOCK, as for datagrams. Or a failure. | FULL, which is negative. A host that checks `< 0` would take WOULD_BLOCK for success, and lose the message in silence. The call also hurries the room, as `publish_or_wait` does. |
| Connections | Always given, or on request | `gives_connections`. A host that only wants rooms would leak a handle at each reconnect. |
| Which handle an event is for | In `value`, or new fields | Three new fields at the end. 0.2.1's programs give their own size. |
| C#'s names | In `Moorline`, or apart | `Moorline.Rooms`. With `using Moorline;`, another library's `Room` or `Session` would have become ambiguous in a program that compiled before. |
| A feature to leave sessions out | | None. The stripped shared library grew from 3,987,360 to 4,141,728 bytes, or 3.9%. It links no tokio, Raft or rooms' server, and `build` fails if the first two ever come in. |

A session's last event comes after its rooms', requests' and connection's. Reading the Rust code showed that a request hears of the end
a moment after the session does, so the wrapper gives it the session's cause itself. A join after the end is an error for the same reason.

## The checks

C and C# each have a puppet, which makes one public call for each line of its input. One Rust program drives both, and judges only what they print.

- **The shared cases.** It is the gateway, over QUIC. 21 of the 26 exchanges are played, and one more for each of the 7 END frames. The other five
  need a virtual clock. A hook for one would have put test code in the phone's library, to test rules that Rust's run of the cases covers.
  The frames' lists and the byte-by-byte runs cannot be reached from the interface either. A lost stream is an early FIN, since a reset could overtake the bytes before it.
  An extra `away` and `back` are allowed, since a machine that stalls the gateway for 400 ms makes them true.
- **A cluster.** Eight players, four of them on the gateway that is killed in mid-talk, say 960 messages, with requests, a rebind, a brief message, raw echoes and late joiners.
  Each must have the same order, positions included. It takes 4 s, and 14 s with two such runs and eight busy loops on one CPU.

Six faults were planted in the C# layer, and each failed a check: unknown told as confirmed, a gap swallowed, `History` ignored, `From` ignored, one byte changed, and one message dropped.

C runs under the address and leak sanitizers. valgrind found no leak or bad access. In the cluster it does report uninitialised bytes in `sendmmsg`, which it traces to the stack frame
in which the transport expands its AES keys. That code is safe Rust over ring, and the peers opened the packets, so it is probably ring's assembly reading a key's unused part. That was not proved.
The library from before sessions draws the same report with `match.c`.

## What it costs

`examples/room_time.rs` and its twins, all on the `phone` profile: two players with a thread each, through one gateway on loopback. Three rounds took turns on six CPUs of a very busy machine. Medians, in µs.

| | Rust | C | C# on Mono |
|---|---|---|---|
| One message of 64 bytes, until it is heard | 271, 230, 291 | 260, 266, 294 | 238, 257, 352 |
| 500 at once, until the last is heard | 4,353, 4,905, 1,826 | 3,948, 4,628, 5,127 | 1,916, 4,973, 8,072 |
| The call that publishes one of those | 0.15, 0.13, 0.13 | 0.19, 0.19, 0.18 | 0.48, 0.22, 0.42 |
| The call that reads one | 0.22, 0.19, 0.22 | 0.33, 0.31, 0.33 | 0.68, 0.51, 0.67 |
| One of 60,000 bytes, until it is heard | 1,387, 5,101, 4,534 | 1,256, 4,218, 4,062 | 1,147, 3,967, 3,908 |
| Publishing it | 36, 33, 38 | 42, 39, 39 | 46, 39, 38 |
| Reading and comparing it | 46, 33, 42 | 66, 55, 57 | 41, 43, 35 |

Neither layer shows in a message's delay. The worst gap was C#'s read, at three times Rust's. It cleared the event's 312 bytes before each call, and now
does so only when the call has not filled it. In a loop of 2,000 calls with no gateway, five turns each, in ns:

| C | C#, before | C#, after |
|---|---|---|
| 117, 119, 111, 114, 118 | 279, 287, 235, 270, 255 | 206, 210, 214, 201, 218 |

The first guess was that C's own copies of that structure mattered. Its profile is flat: three locks, `free`, and 6% in all copies. It was left as it is.

Nothing was run in Unity or under IL2CPP. The package keeps to its rules: every argument is blittable, and nothing calls back or reflects.
