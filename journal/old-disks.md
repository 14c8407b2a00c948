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

A process takes no part in Raft until most voters have answered it. A disk on which it is the only voter first asks its seeds and every member that it remembers. Without that, a founder's early backup elected itself and gave its workers an old plan.

That rule takes a fresh copy of a running disk for its successor. So a process that starts at a new address first asks the address at which its disk was last admitted, for 250 ms, before anybody else hears of it.
If its disk's ID answers there, with no fewer promises, it is the copy. It takes a new ID, and is refused the number while the original runs. Two processes with one ID that meet later compare their present counts, and the lower takes a new ID.

## Limits

Only another gateway can tell that a disk is old. If all that knew are away, and the rest make a majority with it, nobody can. A sole voter waits 500 ms for their answers.
Other voters wait only for most voters, so those that are restored together can vouch for each other before a watcher that knows has been asked.

A fresh copy that cannot reach its original in those 250 ms is still taken for the successor. The original then drops its log, and may be replaced.
