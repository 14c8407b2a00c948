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

## Copies and backups again

Testers then made a copy erase its original's log, a backup end the sound majority, and a copy lead a second cluster. All the healing above rests on other gateways' word, at a time when some cannot be reached.

**A disk can know more by itself than we had thought.** A file that is copied or put back is created anew, and a cloned machine usually gets a new ID. We had rejected the inode because it misses images and condemns `rsync`. But it need not condemn: it can choose how much proof to ask for.

| the disk finds | it takes itself for | and |
|---|---|---|
| The same file and machine, and the same address or boot | Its own | Is vetted as before |
| The same file and machine ID, at a new address after a reboot | Its own, or a careless clone | As a sole voter, awaits one member's answer |
| Another file or machine, at its old address or with its number as `--id` | Restored | Awaits a leader, or every member and seed |
| Another file or machine, at another address | A copy | Gives up its ID and number, and exits once |

| rejected | why |
|---|---|
| Take every new address for a copy | A power cut with DHCP, or pods that restart, would need `recover`. |
| Count the host's name as the machine | Containers draw a new one at each start. |
| Erase a restored disk at once | A cluster of one could never be restored without `recover`, nor a whole cluster moved. |
| Let a copy join at once, with no exit | A gateway that was meant to move would lose its number unnoticed, and the manual promised an error. |

**Others' word counts for less.** A later start shows nothing, since every copy has one. So a process is condemned only by one that has promised more or was admitted, only by a gateway that passes the check itself, and never by counts from before a recovery.

**That rule does not catch a backup that leads alone,** which makes promises of its own until it passes any count.

| option | outcome |
|---|---|
| Count no promise that nobody else relies on | Not built. It makes a few before it finds the others silent, and a few can be enough. |
| A hash of the voters' history in each plan | Not built. It changes a stored form, and a backup shares all history up to its own time. |
| **The disk notes each start, and is asked who had it at the last count that was heard** | Built. A true successor names the admitted run. It is asked only after promises that nobody heard. |

Hearsay about such a process gives only its address, or it would skip the question.

**No process outlives a plan that contradicts its past.** One that has led alone on an old disk exits, and so does one that finds an ended process listed again.

No stored or sent form has changed. The disk has two new facts and the protocol two new questions, which 0.3.0 ignores and declines.

## Limits

Only another gateway can tell a whole disk that was rolled back, or cloned with its machine's ID. If all that could are away, [nobody can](limits-of-control.md).
