# Groups that span the cluster

Behind one address a room's members land on different gateways. With four, 77% of room messages never arrived, and nobody
was told. The prototype (commit 67a860a7, `journal/prototypes/cluster/`) showed the shape: one home for each group, and
*attaching again* as the one repair. It also measured the brokers, in µs of CPU for a message and its three deliveries on four gateways:

| option | | |
|---|---|---|
| A room on one gateway | 47 | |
| **A home, members spread** | 55 to 65 | Built. |
| NATS 2.9, three nodes | 64, and 55 in NATS | 281 silent gaps when a node was killed |
| JetStream, three replicas | 59, and 95 in NATS | 6 s without messages |

It had one lock, a seat at the home for each member, a queued call for each delivery, and no back-pressure past the publisher.

## Gateways attach, not members

| option | |
|---|---|
| A seat at the home for each member, as in the prototype | A hall of 500,000 would have them all at one gateway, and a broken link or a new home would cost an attach and a replay for each. Seats need an expiry of their own. |
| **A replica for each gateway** | Built. It reads the log once and feeds an ordinary local group, so sweeps, slow members and the shared log are the local code. Joining where a replica exists costs no packet. |

A member that moves is behind or ahead of its new replica. Its *seat* then gathers its own bytes until the two meet, and
enters the local group with them as one post. If it is behind, the replica simply attaches again from there, and ignores what it has had.
Two other ways failed on paper. Letting the other members skip its bytes in the shared log is quadratic in a hall. A roster for each
member loses the sweep.

**Repeats.** An entry has a sender and a number, and the home remembers each sender's latest for a minute after the entry has gone.
So sending again is always safe, and no step of a move needs to know whether it committed: the old gateway keeps delivering what a
moved or closed connection published, while the new one sends the same. A restored seat takes a *new* sender for new messages. With the old one,
a `Member` that another thread still held on the source would have used the same next number, and one of two messages would have vanished.
A replica that comes back from before what the home remembers gives its messages up rather than risk a repeat.

**The greeting.** Harbor posted "joined" and then joined. Across gateways the phone would have read that before the home
knew of it, and missed messages in silence. So `join_with` holds the greeting until the seat is in the log.

**No frame says "lost".** A home always attaches, to a new log if need be, and says from where. The replica sees another epoch or a later
offset, and resets exactly the seats that have a gap.

**One window.** The home sends nobody more than 256 KiB past the slowest replica's ack. A confirmation is the entry coming back, so
that also withholds confirmations, and publishers fill their 64 KiB. A replica whose local log is full withholds its ack.

## One log

The view says who *should* be home. It does not say that nobody else still holds a log, or has one in flight. The prototype held
attaches for a while, and let two logs that met fail the newcomer's members. These rules each failed on paper:

| rule for beginning a log | counterexample |
|---|---|
| Every sibling has handed over what I win, once, after I entered | P holds a log that X wins. X dies before it gets it, and I win it next. |
| Ask again after each change | P has sent the log to Q under an older ring. P and Q both say that they have none, and then it lands. |
| Two waves with counters, as in termination detection | Safe, but every hand-over anywhere restarts it. |
| **One wave, and a gateway refuses a log that it does not win** | Built. A sender counts a log as its own until it is answered. |

A gateway that lacks a log asks every member, on a link that has said that it serves. Each answers once it has no log, held or
unanswered, that the asker wins among its *rivals*: everybody in its view who is not leaving, and every later home. From then on the asker
is in that member's ring, so the member neither begins nor takes a log that the asker outranks it for. Two gateways
that are both in have each other as rivals, so at most one is cleared for a group. The answer lasts until a rival wins the group, so
one inquiry serves all new groups until a gateway leaves.

Inquiries and links come only when a log is wanted. So a cold start of 400 idle gateways dials nothing, and the flag in the rolls that
[cluster-links.md](cluster-links.md) proposed was not needed. A newcomer is in a ring only once it says that it is in, so its 2.6 s of entering delay
no join. It is a rival from the start, since it may take a log before the asker hears that it serves. Leaving is for good, because a leaver is no rival.

The price is that an inquiry needs every member. A dead one delays it until it is out, and a cut link until it heals. Only groups that
are new to the asker wait.

## The simulator

`--groups` has 3 to 6 gateways, six phones in four rooms each, and a game server on every gateway. Rooms are renamed ten times a
second, so that logs begin amid every fault. The checker knows only what applications saw, but for `two logs`, which asks each gateway every 5 ms. It found:

- **A member heard its own messages**, in 15 of the first 90 seeds. It had published before its first attach and then moved. Both
  gateways sent those messages, and its new seat began between them. Such a member now waits one round trip before it may move.
- **A member was lost needlessly**, in 14 of 300. It arrived while its replica's first attach, "from the head", was on its way, and the answer was taken for a trimmed log.
- **A seat leaked**, in 4 of 700: one that arrived from another epoch after its handler had finished.

Scripted tests, written from a second reading, found four more:

- **A slow member that was alone on its gateway** has nobody to trail, and the local rule compares members with each other. In a spanning group the head is the leader.
- **A dead gateway held a busy room up** for as long as its place was kept, about 6 s. It now holds the window only until it is out.
- **A home went over its budget**: 16 windows were 4 MiB. The window is now 32 KiB under pressure. When memory is short the home drops
  what is published, and has the replica attach again later. That is unfair among gateways, so it is the last resort.
- **A gateway that was paused until it was out lost its members**, because it detached, and the home then kept only its history.

| Planted bug | Seeds to catch it | Caught by |
|---|---|---|
| A home adds to a log that it has sent away | 3 | group leak |
| An inquiry is answered before the asker has its logs | 36 | group stall |
| A close does not wait for a finished member's FIN | 1 | group FIN |
| A gateway says that all is confirmed while messages wait | 286 | unconfirmed kept |
| The answering FIN does not wait for the home | 4 | group FIN |
| A member goes on in another log | 8 | group gap |
| A home begins a log without asking who else has one | 1 | two logs |
| A home keeps its logs when it goes out | 4 | two logs |
| A member moves while its first messages await the attach | 1 | group leak |
| An attach begins at the head | 1 | needless loss |
| Unconfirmed messages are not sent after an attach | 1 | group content |
| A move leaves behind what a slow member is owed | 3 | group content |
| A full member's stream is not read again | 10 | group stall |
| A home takes a repeated message for a new one | 1 | group content |
| An old inquiry still clears groups that a later home has had | 5 | group stall |

## Not done

- A link that ends between a log's sending and its answer loses that log, if it had not arrived. Moves recall their records, and logs could too.
- A replica that is new waits at the next home until its log gets there. Members that move carry their home's number, so only joins wait.
- An entry goes back to its publisher's gateway with its bytes, even if nobody else is there.
- Busy members of a small room are not gathered at its home.
- A take-over carries no log, since it is refused in a cluster.

## What it costs

`harbor.toml` with 50,000 quinn phones on 8 gateways of one worker behind ECMP, on a quiet 32-core machine, in three alternating runs
of 8 s. The CPU is all that ran on the gateways' cores, the balancer included. Every run kept every promise and the delay budget.

| | µs for each delivery | over local rooms | rooms' p50, ms | p99 |
|---|---|---|---|---|
| Local rooms: one gateway with 6,250 phones | 19.6, 18.0, 17.5 | | 1.0 | 2.0, 1.8, 1.7 |
| Links flushed at most every 1 ms | 30.3, 29.7, 28.6 | 1.65 | 3.4 | 8.2, 5.5, 5.1 |
| The same, and members get a link's entries in the round that reads them | 28.9, 28.9, 28.5 | 1.61 | 2.8 | 5.2, 5.0, 4.9 |
| That, every 50 µs | 28.8, 30.1, 29.8 | 1.66 | 2.8 | 4.3, 4.6, 5.2 |
| That, every 2 ms | 27.9, 27.1, 27.3 | 1.52 | 3.8 | 6.9, 6.7, 6.7 |

**The target of 1.5 is missed by these figures.** The flush now waits 250 µs for each link in the last one, up to 2.5 ms. That is about the
last row with eight gateways, and less delay with fewer. It has not been measured itself.

The baseline is probably too kind: its gateway had the machine to itself, and forwards nothing when a phone changes address. Eight
such gateways side by side would be the fair one. That was not run.

On a busy machine with 4 gateways and 4,000 phones, replacing each in turn ended no stream, and the worst room message took 33 ms. Losing one
gave no wrong byte, and code 3 to 720 streams, 719 of them within one second.
