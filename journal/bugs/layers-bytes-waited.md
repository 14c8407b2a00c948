# A receive rate held back a session's own bytes

**Seen**, with a scripted browser and a spent [receive rate](../receive-rate.md):

- A page sent 900 bytes, and closed with code 7 and a reason. A reset of its stream and a CONNECTION_CLOSE followed. The server's application
  heard code 0, no reason, and none of the 900 bytes, which had been acknowledged.
- `Turn::unread` gave a stream's prefix as if the page had sent it. `RecvStream::stop_and_keep` hands those same bytes to its reader.

**Cause.** A layer is a handler, so the rate rationed its bytes with the application's. The close's capsule waited while later frames acted at once.
A bidirectional stream is announced before its prefix is read. A short turn defers bytes in the same way, for less time.

| Option | |
|---|---|
| Read the control streams when CONNECTION_CLOSE comes | The resets have discarded the bytes by then, and until then the browser acknowledges what no page will read. |
| Have `unread` skip three bytes | A peer may write the prefix in up to 16. |
| **Offer the control streams, and the first 16 bytes of the peer's others, as they arrive** | Chosen. They are still charged, and a FIN still waits, so short streams are no way around the rate. |

The tests are in `moorline-web/tests/sessions/receive_rate.rs`. The first two failed without the fix.

## What the same search did not find

With a rate patched into the seeded runs' handlers, and their deadlines for an offer and a datagram taken out, 2,500 seeds passed at 2 KB a second.
So did 100 of moves and 59 of 60 of groups, given longer to settle. The other broke "unconfirmed kept", which is the checker's fault:
`Scene::kill` asks `has_confirmed_all`, and then drops the workers, whose handlers publish in last calls that no killed process makes.
