# The second record: raw groups and moves on the shards

The question was whether the cluster that runs itself keeps its promises to stock phones, and to connections that move, as well as the cluster with a list.
A model that had written none of the code read the log, the shards' driver and the moves, and recorded real gateways at 316c71c2.

**It did not pass: two resets are needless, and the cluster with a list has neither.** Both are explicit errors.
No loss, repeat, reordering, silent gap, false receipt, wrong stateless reset or hang was found beyond the known issues.

## Promises

| promise | verdict |
|---|---|
| Bytes arrive right, once and in order, through moves and forwarding (P1) | Held |
| Members hear one order with no gap, or get an error | Held |
| A FIN is a receipt, and follows all that the group had | Held |
| An acknowledged message is lost only with its own gateway, or with a whole log | Held |
| A member hears nothing that was confirmed before its join | Held. 0.2.1 broke it for 17 members in its one record |
| Two kills or a zone reset no member elsewhere | Held |
| A move resets nobody | **Broken** under memory pressure (2) |
| Publishers feel back-pressure, so a group's only member gets all if it keeps reading | **Broken** across gateways (1) |
| A stop, and scaling in and out, disconnects no phone that can move, and exits with 0 | Held, also on links of 8 Mbit/s or with 5% loss |
| No living connection is reset, and a dead gateway's phones end (P2) | Held, also for phones with no signal for up to 22 s, and with no `--id` |
| An empty or old disk catches up | Held while most disks were kept. With five of six old or empty at one restart, the cluster waited for `recover` |

## Finds, worst first

1. **A publisher on another gateway does not wait for the group's members.** A game server sent 128 MiB by `publish_or_wait` to a room whose only member read 3 MB/s.
   From the member's own gateway all arrived, and so it did with a list. From another gateway the member got code 1 after 3 to 4 s, in two runs of two. At 8 MB/s it got all.
   Stock phones do it too: 3,000 each said 80 KB and closed, on budgets of 32 MiB. The listener read at once, and was reset in three runs of three, so 23,000 to 32,000
   messages that closes had confirmed reached nobody. 0.2.1 delivered all, three times of three.
   The manual states the limit of 48 MiB, so this was a choice. But it is a weaker promise, and no known issue says so.
2. **A move gives code 3 while a gateway with copies of the log is short of memory.** Half messages filled one of four gateways to 80% of its budget, while 16 members moved between two others.
   With 16 MiB, three were reset within 69 moves, and again within 7. With 32 MiB it took 333, and with 64 MiB none was in 507. At 30% of 16 MiB none was in 399.
   With a list, none was in 447 moves, or in 432 on 0.2.1. By our reading, the node's budget under pressure is less than it holds without history. So all history goes at each tick,
   and a move of milliseconds has a gap.
3. **A reload that changed the gateway's own line of `--gateways` was accepted, and not followed.** Once the old addresses had gone, every join got code 3. 0.2.1 follows it.

On links of 8 Mbit/s with loud rooms, shards still lacked copies 20 s after one of three restarts. With 5% loss it took about 17 s. A deploy must wait for that.

## The stop that came 1.06 ms after an ACK

It is no loss. The quinn recorder was made to number the packets that it opens, and to note those that hold a STOP_SENDING. Seven runs of splits and cuts had 14 unheard
messages whose ACK was **in the same packet as a stop**. For 10 of them, the task that notes the stop ran over 1 ms later.

One early run flagged two more. Two stops had come 150 ms before that ACK, and 170 ms before the task ran, but the recorder did not yet say on which connection.
Once it did, three further runs flagged none.

## Runs

18 records had 22,000 connections, 167 faults and 14,000 changes of gateway. Phones said 572,000 messages, which were heard 3.6 million times, and FINs confirmed 389,000.
Most had six gateways in three zones with one to three workers, 80 players and 12 witnesses. Nearly half were quinn's. Players roamed, lost signal, stopped reading and sent up to 64 KB.

The faults were kills of one, two, a zone, three and all; pauses of up to 12 s; cuts of one link, and of one, two or three gateways; loss; `remove`; stops of one to all;
and stops that overlapped kills, pauses and cuts. Disks came back kept, old or empty. Clusters of two to five, and a balancer that moved each phone every 1.5 s, had runs too.

Of 60 earlier testers' scenes, 55 pass. The one for find 3 fails, and so does the known loss with a killed gateway. Three fail or cannot judge with a list too, since
their cut or lost move no longer happens. Beside how a cluster starts, their programs needed 0.2.1's upgrade steps. A scene's chosen "home" is now any gateway, which makes some weaker.

## Method, and what went wrong with it

The recorder and its router were an earlier tester's. The checker was new, and caught 14 of 14 planted lies, before and after the two changes below. Neither is in the repository.
The machine had about three runnable threads for each core, and seven records used a debug build. So no delay was judged but hangs of 9 s or more.

- **Four first records are void.** The router shared one scheduling group with the gateways and compilers, and ran seconds behind. Each process then got a group of its own.
- **The checker was changed twice after it had flagged runs.** It had taken a phone's own outage for a hang, and had dated a reset by when the phone read it, which for quinn can be long after a pause.
- Four other flags were read by hand. Two streams of one quinn phone were silent for 10 s after its gateway's pause of 12 s, which looks like quinn's known backoff. Two phones were drained in a stop of all, and read their buffers later.
- Two records count only for loss and order from their stop of all on. In one the balancer then dropped every packet, and the other is the run that needed `recover`. A third, with kept disks and a balancer that fails open, passed.
- A scene of 31 gateways once did not form in 30 s, in the starved group. That is untraced. It passed later.

**Not judged:** 21,000 messages that no member was sure to be listening for. Order between two groups across a move. Delays, capacity, browsers, take-overs,
disks that lose writes, and anything that changed after 316c71c2.
