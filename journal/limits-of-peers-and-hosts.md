# Limits of peers and hosts

Each of these was a known issue. A model wrote the arguments, and another checked them by reading. It [refused two, and half of two more](#what-the-second-reader-refused), which stay among the known issues.

## Other programs' bugs

`testbed/known/cases/pages/second-server` plays a browser against aioquic, with no code of ours. Each figure is one run.

| Known issue | Evidence |
|---|---|
| pages-2: cancelled downloads stall a Firefox session | With `cancel`, Firefox 140 and 157 send no STOP_SENDING within 5 s of `cancel()`, and Chromium 156 sends one. A server that is not told cannot tell that download from one whose reader has paused, and the credit that it has used is the browser's to return. That this credit causes the stall is inferred. |
| pockets-1: a busy Chromium page misses a reset | With `reset`, Chromium 156 acknowledged 600 resets, and 40 of its page's reads still waited 12 s later. With the resets 300 ms later, none did. [Against our server](bugs/pockets-1-page-misses-a-reset.md) it was 43. |
| known-22: Chromium gives up after 6 s, or at one ICMP message | [Its own log](outside-check-of-0.2.0.md) names both: "Network blackhole detected", and `ERR_CONNECTION_REFUSED`. In the first no packet of ours reaches it, and in the second the message comes from the kernel of a crashed gateway that forwarded for a living one. A firewall rule stops it. Both end in an error. |
| known-23: Chromium's renderer crashes in a drain | [A null pointer, at one instruction](outside-check-of-0.2.0.md), in 2 of 4 runs. No packet may crash a page. [The trigger](typescript-client.md#a-drain-crashed-the-page) is a stream that opens as the close arrives, and we know of no way round it but the page's own close. |

## Limits

**relays-3: a member that is not rejoined is reset at its finish.** A member's FIN says that it has had every message since it joined. A handler that does not rejoin has left the group, as if it had dropped its `Member`, and a drop resets the stream in one process too.
The library cannot keep the seat in its place. A successor that leaves a player out on purpose makes the same calls as one that forgot, and the first must not be sent the room's messages. So the FIN would be false whenever anything was published meanwhile.
It could be given when nothing was, by noting every publication's group for as long as any old process lives. Such a program would then pass its tests, and fail in a busy room.

**known-27: a task that holds a stream.** Its stack cannot be copied to another program, and may have acknowledged bytes that exist nowhere else. An exit would lose those, and the library cannot tell such a task from one that has forgotten its stream. So it waits, and says for what.
A take-over must end, and holds other streams back while it waits for work. So work of some length must cost either its own connection, with an error, or all other peers' time. One second is a choice within P5's three.

**known-63: publishers through a `Group` lose their places in line.** Such a call names no member, stream or connection. It has only a waker, which means nothing in another process. So nothing says which of the successor's tasks is which of the old ones.
A call through a member names its stream, and keeps its place. No message is lost either way.

**known-29: a process that is killed on a frozen disk.** A thread in such a write is uninterruptible, so the process and its descriptors last until the thaw. The kernel gives an AF_XDP queue to one socket. A successor in the same PID namespace can see that the holder is dying.
One in another cannot tell it from a living gateway, and must refuse.

**known-34: a retired secret is held for two minutes after a start.** With an empty state directory, a start just after the retirement and one a day later have the same inputs. The first owes its phones resets under that secret (P2), so both must hold it.
[It opens nothing else](bugs/known-34-start-revives-a-retired-secret.md), and the secret's holder can compute those resets anyway.

**dials-2: a phone that was away for its whole idle timeout dials the same gateway.** A gateway that has restarted and one that has timed the connection out have the same state for it, which is none. Each sends the same reset, since a token depends on the ID alone.
So the phone must choose alike, although its partners have left in one case and stayed in the other. It goes by the likelier one. In a cluster either gateway will do.

**dials-10: a phone on TCP that only listens.** After an outage, only the sender's TCP can send the lost segment, and no byte passes it. Before Linux 6.15 no socket option caps that timer's backoff, and a proxy's timer is not ours.
The phone cannot know that it misses anything without sending, which is a keep-alive.

**A slow room notices a dead gateway late.** A dead gateway sends nothing, and so does a living one in a quiet room. To tell them apart within a time T, some packet must pass in each T. Coming back takes about 0.65 s, so 1.5 s needs one in each 0.85 s.
Two players who each speak once a second, at random, leave a longer pause after 18% of their messages. Filling those adds over a fifth to their packets, where rooms may add a tenth. In a slower room it keeps the radio awake.
Only the application knows whether that is worth it, and it says so by `set_keep_alive`.

## What the second reader refused

| Argument | Why it fails, and the cure to try |
|---|---|
| known-27, work of over a second | It assumes one commit for all. The old process lives on, so it could serve that connection by way of its successor, and pass it once it is parked. The wait for a held stream is a limit. |
| The slow room | It holds for a lone gateway or a dead path. In a cluster the siblings know of the death within a second, and could tell the phone on an idle second connection, or from a shared address. |
| dials-2 | The resets are alike, but the phone then dials that gateway. The handshake could name the gateway's incarnation, and a changed one would send the phone to the next. [That was built](bugs/dials-2-short-suspend-parts-a-match.md#a-longer-absence). |
| known-29 | A helper process could do the disk's writes. Or the successor could start on plain sockets and take the queues later, and an abstract socket tells dying from living across PID namespaces. |
