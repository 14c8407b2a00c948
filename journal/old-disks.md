# A voter that returns with an old disk

Raft assumes that a disk never forgets. A wiped one is easy: it draws a new ID, and is a learner until it has caught up. One that was restored from a backup, or copied with a machine's image, has its old ID.
It can then help to elect a voter that lacks committed entries. In a test with three voters, that is what happened.

## Options

| option | outcome |
|---|---|
| Count the disk's starts, as the prototype did | A backup taken since the last start has the right count. |
| Take a new ID at every start | No majority would survive a power cut. |
| `allow_log_reversion` | It keeps the leader from panicking, and checks nothing. |
| **Count the writes that others rely on** | Built. |

A disk counts its votes, appends and snapshots as *promises*. Its starts are counted too, but only decide between equal promises: with one sum, a backup passed once it had been started often enough. Every message carries the count, and every gateway remembers the highest that it has seen of each disk, on its own disk too.
A process that began at or below that count is told so. It drops its log and takes a new ID, and keeps its number. Half of the ID stays, or a backup that was restored a second time would be taken for a stranger to that number. Beats go to all voters, so each knows within 100 ms.

A process takes no part in Raft until most voters have answered it. Unless a leader is among them, it then greets its seeds, every member that it remembers, and all that beat to it within 220 ms.
Without that, a founder's early backup elected itself, and so did two voters that were restored together and vouched for each other. It adds 0.2 s to the return from a power cut, or 0.5 s if a member stays away.

## Copies

The counts take a fresh copy of a running disk for its successor.

| option | outcome |
|---|---|
| The copy asks its disk's former address, for 250 ms, before it speaks | Built first. A copy that was cut off from its original alone, or whose network came up late, made the original drop its log, and could replace it. |
| Refuse the newcomer if the old process is heard after the new one began | Not built. Datagrams that waited in a paused gateway's socket would condemn disks that had really moved, perhaps most voters' at once. |
| Bind the ID to the file's inode | Not built. A machine's image keeps inodes, and `rsync` to a new machine does not. |
| **Whoever hears a disk at a new address asks the old one** | Built. An answer to a later question proves that both run. It delays a moved disk's first contact with each gateway by 250 ms. |

Of two processes with one ID, the one that has promised less takes a new ID, and with equal promises the one that began later. It is refused the number while the other runs.
A holder at another address is replaced only after 2 s of silence, since 0.4 s let a copy replace an original that had merely paused. A gateway that takes a new ID does not wait for its disk, so that cannot make it silent.

## Limits

Only another gateway can tell that a disk is old or a copy. If all that could are away, [nobody can](limits-of-control.md).
