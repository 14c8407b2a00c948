# The gateway's side of rooms

## The problem

A backend on raw streams framed its messages, parked its tasks with hand-made states, and dialled itself to hear a room. The guide's program took 151 lines.
[The prototype](resuming-rooms.md) took those away, but it owned the whole connection, posted to each member, polled its rooms, and had no limits, moves or take-overs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the layer stands | A `Layer` with its own ALPN, as WebTransport is, or a wrapper of the application's service. | The wrapper. Streams are told apart by their first four bytes, so it works under WebTransport, and in front of handlers and listeners alike. The price is that a raw stream is announced only at its first byte. |
| How a late reply reaches the worker | A message to the handler, or a slot and a wake-up. | The slot. A message that is queued in a take-over's freeze closes its connection. The frame that asked stays unread, so a successor simply asks again, and nothing about the call is saved. |
| What passes a move | Seats with their cursors, or only the login. | The login. Each room's stream is reset, and resumes by the path that every fault takes. |
| The saved form | Always wrapped, or only if the connection has used rooms. | Only then, so that rooms can be added to a running server by a take-over, and taken away again. |
| A game server's member | Its own queue and fates, or the phone's rules over a pipe. | The phone's rules. It costs a copy for each message, and there is one definition of a fate. |
| A game server's name | A name of its choosing, as in the prototype. | None. A player who logged in as "referee" could have taken its seat. Names in the ledger begin with a byte that says which kind they are. |
| A flood | The connection's receive rate, a rate for each seat, or one for each connection's rooms. | The last. The receive rate would slow raw uploads too, and a seat's allowance could be renewed by joining again. Without any, one player could push 4 MiB of history out in a moment, and give others gaps. |

## Cost

`moorline phones workloads/harbor.toml --phones 8000 --duration 10`, with `--failover` for raw groups and with `--rooms`, against one gateway of the `quick` profile.
The runs alternated. The machine's 32 cores had a load of about 100, so caches were cold, and the phones' own lag made the runs' delays invalid.

| Gateway's µs for each delivered message | Raw groups | Rooms | Ratio |
|---|---|---|---|
| Two workers, three runs | 18.5, 18.1, 17.9 | 21.1, 20.8, 21.0 | 1.15 |
| The same, three more | 17.9, 18.0, 18.4 | 20.6, 21.5, 20.3 | 1.15 |
| With a prefetch of the session | | 20.0, 21.0, 21.3 | 1.15 |
| With that, and busy players moved to one worker for each room | | 19.5, 20.6, 20.9 | 1.12 |
| One worker, two runs | 13.2, 13.7 | 14.8, 16.0 | 1.14 |

Packets were the same within 1% from the gateway, and no more to it. A phone took about 7,700 bytes for 6,100, with 10 s of history.
**The target of 1.1 times the CPU is missed.** Neither trial gained more than the runs' spread, so neither was kept.

A lone gateway's raw group is only an append to a shared buffer. A room's message also goes through the log's node, the ledger and the history. Of 3,000 more samples
in a profile, the node's flush had 218, the seat's submit with its lock 212, copying 206, the session's prefetch 117, finding the room 103 and finding the seat 88. The rest was spread thin.
The next thing to try is to have a lone node apply a command as it is submitted, with no queue, log or feed between.

## A take-over's freeze

A lone gateway's ledgers first passed whole, in the freeze. Tests with a few rooms could not show what that cost. With `workloads/deploy.toml` and 5,000 phones on that machine,
three take-overs froze for 35, 76 and 112 ms, at 5, 13 and 21 s. With raw groups they took 13, 38 and 10 ms. The freeze grew with the history, and past 400 ms it is abandoned,
so a full gateway could never have been replaced.

Passing only the newest history would have bounded it, at the price of gaps. So each room's history is copied in the first round instead, a shard at a time, while the gateway
serves. The freeze has the seats and what came since, and the successor joins the two. If they do not meet, the room only has less history.

| One run each, take-overs at 5, 21 and 45 s | Freeze, ms | Worst message, ms |
|---|---|---|
| Whole in the freeze | 30, 118, 59 | 129, 313, 177 |
| Copied ahead | 15, 25, 35 | 193, 220, 167 |

No message was lost in either. The freeze still grows, probably with the seats of players who have left. The worst delay is now mostly after the freeze, when all rooms join again at once.
With raw groups it was 17 to 52 ms. A full gateway has not been tried.

## What else the tests found

- A game server in a process that had handed over waited for ever, since that process's nodes stopped only at its shutdown.
- A game server was not told who was present, since the list went only to members that were themselves announced.

## A stream with no first byte in a roll-back

The layer keeps such a stream from the application until it knows whose it is, and saved the list in its own form. 0.2.1 cannot read that, and closed the connection.

| Option | Verdict |
|---|---|
| Always leave the list out | 0.2.1 tells of a stream only as it arrives. Its handles discard the bytes of one that they were not told of, so this would lose data. |
| Tell the application before the freeze | The stream may turn out to be a session's login, which the application would then be given. |
| **Leave it out if the application ignores openings** | Chosen, and `moorline gateway` says so. A successor with rooms looks for the mark at any stream's start. |

For any other application the close stays, and is explicit. aioquic's connection passed from this release to 0.2.1 with such a stream, and was closed before the change.

## What joining again costs

With two workers on CPUs of their own, on a busy machine, the worst delays in three take-overs were 141, 111 and 141 ms among 5,000 phones, and 27, 23 and 15 ms with raw groups. Among 8,000, under a profiler, they were 173 to 180 ms.
Some 7,500 joins then kept both workers three quarters busy for 160 ms. The profile is flat: fresh pages take 9%, and nothing else 4%. So no tuning cures it, and it grows with the phones.
Having quiet rooms wait would only move the delay to them. The cure is for a seat to pass with its stream and cursor, which was not built.

## Beside raw groups

`moorline phones` and `fleet` played `harbor.toml` for 14 s with `--failover`, and then with `--rooms`, on a busy machine and in `quick` builds unless a row says otherwise. The aim is 1.1 times the CPU and packets. No run broke a promise, but the phones' lag made many invalid for delay.

| µs a delivered message | Raw | Rooms | Ratio |
|---|---|---|---|
| Lone, 10,000 phones, at first | 10.4 | 12.0 | 1.16 |
| With the changes below, in turn, on cores that builds shared | 11.6, 11.0, 10.4, 10.5, 10.1 | 12.3, 12.3, 12.0, 12.3, 10.9 | 1.06 to 1.16 |
| The same side by side, on cores of their own | 11.7, 10.5, 10.7 | 13.3, 12.1, 11.8 | 1.14, 1.15, 1.10 |
| The same in a release build | 10.8, 11.2, 10.7 | 11.8, 12.1, 12.1 | 1.09, 1.08, 1.13 |
| Four gateways, 8,000 each, one run | 17.0 | 17.9 | 1.05 |
| The same in a release build | 16.0 | 16.9 | 1.06 |

Packets were 0.98 to 1.01 times raw groups' in all. Memory was 115 to 119 MiB for 85 to 89 alone, with history still growing.

A confirmation of one byte allocated twice, and made a second run in the send queue. It now lies in the member's roster entry. With that, 16 shards and [the prefetches](cost-of-the-log.md#in-a-real-gateway), the extra user time fell from 1,700 samples to 1,320 to 1,430, and 1,820 in one run.
The changes were not measured apart. **A lone gateway is at the aim, with no slack.** Its rooms' p99 was also worse in that release build: 11, 31 and 14 ms for 5, 12 and 4, though 3 to 6 for 5 to 7 in the row above. That is not traced. A lone raw group has no log, while a room's message passes a queue, a log, a ledger and a feed, and misses the cache at its session, its seat, its room and its ledger.
That is about 6 µs, in a flat profile. A node that applied its own commands at once when it has the only copy would save perhaps a third of it, for a second path through the log.

When one of four gateways with 5,000 phones each was killed, 40 ms away and with default settings, its 596 phones in matches heard their rooms again after 722 ms at p50, 888 at p99 and 1,014 at worst. That was one run. In two with a release build, p99 was 890 and 857 ms.
