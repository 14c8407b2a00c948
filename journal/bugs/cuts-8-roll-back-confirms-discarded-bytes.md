# cuts-8: a roll-back to ddf82da confirmed bytes whose stop was lost

**Found by** a model that tested the design for [discarded data](../discarded-data.md#a-take-over-back-to-ddf82da).

**How it showed.** A reader stopped its stream, the STOP_SENDING was lost, and the server was rolled back. The phone's `delivered` was `Ok`.

**Cause.** `ddf82da` skips a record's warnings, writes its ACK ahead of a stop, and sends no stop once it knows a stream's size.

**No record can cure it.** Three had been tried. On an open connection that release has two answers to a packet that it can open: an ACK, or
the connection's end. So while the peer does not know of the stop, each record either confirms its FIN or loses the connection.

**Fix.** That state never passes. In a freeze for version 1, after the application's pause, the old workers send each stop that is not acknowledged, every 25 ms, and
look for the ACKs in the spool. The last round checks every record again, and one such stream abandons the freeze. No handler runs meanwhile, so no new stop
can come, and the wait ends even on a server that always has some on their way. An ended connection forgets what it had received, so that its close has no ACK.

Only the stops' fate is taken from those packets. Applying a whole ACK would pass over the peer's own warning ahead of it, and confirm *our* discarded bytes.

| Option | Why not |
|---|---|
| Send the stops before the commit, and do not wait | Wrong again whenever one is lost |
| Wait before the freeze for a moment with no such stream | A server that refuses uploads under load has none. |
| Update the keys with the stop, so that `ddf82da` cannot read what was sent before it | Its next packet would bring the new keys without the stop. |
| End the connections of peers that do not answer | A roll-back must keep every connection, and a phone in a tunnel comes back. It was [tried as a last resort, and undone](settles-3-roll-back-never-commits.md). |

| 40 phones at 40 ms with 15% loss, which finish just after the server has stopped them. 10 take-overs. | Wrongly confirmed | Freeze |
|---|---|---|
| To the same release, as a control | 0 of 4,714 | 2 to 9 ms |
| To the real `ddf82da`, before | 33 of 4,809 | 1 to 6 ms |
| After | 0 of 4,841 | 47 to 156 ms |

No connection was lost, and no roll-back failed. Nor did any of four with the gateway and 8,000 Harbor phones, of which some vanished, where freezes took 30 to 75 ms. A first form of that run counted 347 after the fix too. It let a lost first packet arrive after the FIN, so
that the whole stream was there before the reader gave it up.

**Tests.** `moorline-core/tests/faults/take_over/roll_back.rs`. All three failed without the fix.

**Cost.** Only a take-over of version 1 pays.

- Each worker looks at every connection in the freeze, which was not timed at 50,000 phones. If one has such a stream, everybody waits for the slowest peer's round trip, up to 300 ms.
- A stop that was held back for its stream's other half, or for a close, leaves early.
- A phone that is out of reach with such a stream makes the roll-back fail, until its connection has timed out. On a large fleet there may always be one, and a drain is then the way back.

**What stays.** A roll-back that is abandoned in its freeze has still failed the readers that had not saved. Their peers must hear before the commit, and a stop cannot be taken back.
It now fails them only after all else has been checked, and waits before the freeze for the peers that are known to be out of reach. What `ddf82da` itself stops after the commit has [its own fault](K2-close-crosses-stop.md).
