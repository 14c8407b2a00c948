# A record of the faster cluster

The cluster was changed for speed and scale after [the last record](record-under-overload.md): 64 shards, links that are flushed and polled at once, admission in one step, a longer lease,
a new rule for code 3, and [a budget for what is owed](memory-of-the-logs.md#what-is-owed-has-a-budget-of-its-own). A model that had written none of it recorded real gateways again.
**Nothing was lost in silence, repeated or misordered.** Three promises were broken, nearly always on a budget of 32 MiB or less, and each time with a gap or an error that was told.

## Promises

| Promise | Verdict |
|---|---|
| Bytes arrive in order and once, or the phone gets an error, and nothing hangs | Held |
| A room has one order. A raw member hears a gapless run of it from its greeting on, and its FIN is a receipt | Held |
| What was acknowledged before a close is still relayed, unless its gateway is killed | Held |
| A session hears one order or a gap, each message has one true fate, and `close` counts the unknown ones | Held |
| One kill, two, a zone or Raft's leader reset no raw member of the other gateways, even on a twentieth of a core | Held |
| Code 3 comes only to a gateway that is cut off, to a room with no copy in reach, or after a pause that fills a copy's memory | Held |
| Growing, shrinking, wiped and old disks need no operator, and a gateway that is told to stop exits with 0 | Held |
| After a power cut or `recover`, rooms begin again and say so | Held |
| Bytes that wait for a receive rate end no stream | Held, where the last record found it broken |
| A rolling restart costs sessions a delay, and disconnects no phone that can move | Held on the default. **Broken** on 8 MiB, and in one run of three on 32 MiB (1) |
| A killed gateway's sessions resume on the next, and nothing is lost | Held on the default. **Broken** on 6 and 8 MiB (2) |
| History and what was missed take half of what all else leaves of the budget | **Broken** (1, 2): gateways held twice their budget |
| A paused gateway costs a raw member that delay, or code 3 | **Broken** (3) |

## Finds

1. **Moves that have ended keep history past the budget.** A `Hold` lasts a minute, and meanwhile its room keeps 10 s or 256 KiB however short memory is. A rolling restart holds every room.
   On 8 MiB the gateways then held 12 to 17 MB for as long as the rooms talked, where a calm run holds 4 to 6. So they refused every dial and many moves.
   Drained sessions were away for 37 s and had 56 to 84 gaps, and up to 9 raw phones were drained. In virtual time 30 rooms of 25 KB/s hold 2.6 MB of 4 MiB, and 8.4 MB after 30 moves that took milliseconds.
   On 32 MiB one run of three held up to 30 MB, and had two gaps after absences of under a second.
   The amount grows with the rooms: 4,000 such rooms would fill the default budget. The mover's join could end its `Hold`.
2. **What a dead gateway has missed keeps its players out.** After two kills on 6 MiB the survivors held 9 to 12 MB until the dead had restarted, and refused their players, who had 49 to 60 gaps.
   A feed of up to 64 KiB waits a minute, and with 64 shards that is 4 MiB for each silent gateway. In virtual time one kill takes 1.8 MB to 4.9.
   One kill beside four loud rooms on 8 MiB gave 14 MB, and up to 14 gaps. That is probably the 2 s for which a long feed is always kept.
3. **Members that read at once got code 1 after their gateway's pause of 8 s**, none, one and six in three runs on 16 MiB. Each had heard nothing for 3 to 4.6 s after the gateway woke, and nor had its echo stream.
   Probably quinn held its credit back behind a full window, until its probe timer ended. The simulator [shows such a reset](bugs/silent-after-our-pause.md). Four pauses of 20 s on the default budget reset one member, of a loud room, while the recorder lagged.

The first two are the last record's second find again. Its cure kept the history, and its test passes, but that has one room, and no dial is refused in it.
Both have tests in `tests/shards/held_rooms.rs`, each of which first shows that the same traffic fits without the fault. [Both are now fixed](memory-of-the-logs.md#floors-that-added-up).

## Runs

Quinn phones in raw groups and sessions played side by side, 160 to 600 in all, on five to ten gateways in three zones. Gateways had one or two workers, sockets or AF_XDP, and 16 to 2,048 shards.

| Commit | Runs | Raw messages said, and heard | Sessions' |
|---|---|---|---|
| 314aff45 | 21 | 1.04 and 2.48 million | 0.93 and 3.70 million |
| 2b57b881 | 20 | 1.00 and 2.38 million | 0.91 and 3.64 million |
| e83650f5 | 14 | 0.62 and 1.36 million | 0.51 and 2.02 million |
| e7e93574 | 20 | 1.01 and 2.39 million | 0.92 and 3.70 million |

The faults were kills of one, two, a zone and the leader, and of the leader while five gateways were being admitted. There were pauses of up to 20 s, cuts, splits, a stop behind a cut, rolling restarts,
shrinking from nine to three and back, power cuts, `recover`, and random series of these with wiped disks and changes of network. Some had rooms of 4 MB/s beside quiet ones on 16 shards.
One scene had a lone gateway with a receive rate. Eight earlier runs on a build between commits tried the rig, and first showed find 1.
In one more, quinn panicked in the raw recorder, and only its sessions were judged. One acknowledged raw message was lost with its killed gateway, as the manual allows.

`testbed/resume` gives the gateways sockets even by default, since `ip netns exec` hides the cgroup from them. The runs on AF_XDP entered their namespaces with `nsenter`, and its counters showed the rings in use.

## The checker, and what went wrong with it

It was new. Each pair that somebody heard in a row is an edge of one graph, which must have no cycle, and no message may lie on a path between two that a member heard in a row.
Every reset and lost connection needs a fault of its own gateway. It and the raw recorder are not in the repository. `testbed/resume/check.py` judged the sessions too, and counted the same gaps.

- It caught 30 of 33 planted lies at first. It excused a member with no end if its connection had been closed, and did not owe a raw message for a later one of its sender's that was heard. The third lie had removed only a replay. Now all 33 are caught.
- It flagged 100 to 110 code 3s in each split of three gateways from four. The three had most voters, so the four were the ones cut off.
- It flagged code 1 for one member of a room of 4 MB/s in each of two rolling restarts. The recorder lagged in both, and the one that was traced was 1.4 s behind.
- It flagged 6 or 7 drained phones in each stop behind a cut, and 14 to 21 code 3s after the pause on 16 MiB. The manual states both.

**Not judged:** delays, and so the times in the promises. Nor were datagrams, browsers, clocks that stop, or a power cut that drops unsynced writes.

## A second reading of changed tests

All changes to existing tests, seeds and checkers from 8582a789 on were read. None hides a failure. Those that are not named here are as strict, or only follow a changed call.

| Commit | Verdict |
|---|---|
| 8582a789 | Two expected failures became passes. The leak check still bounds the tables, and still wants the budget's count exact. The ledger's and the simulation's budgets are one figure for all three kinds, as before. |
| 0d24b2f1, 2216222d | The seed belongs to a test that must fail, and its limit and message are the same. Nobody has compared how many seeds fail. |
| 0d24b2f1 | **Two tests ask less**, since their movers now wait a second first. That follows the product: a connection moves only after a renewal, so one that comes while most voters are away cannot move at all. |
| 3b8babb3, d1161f40 | The same checks on 64 shards. **The control's tests no longer send a plan of 2,048 rows.** One real run with two kills on that many was clean. |
| 653bd82d | Stricter: a removal that was refused excuses no missing member. |
| a1141afc | The same checks of members. **A little looser on time:** the last leader gets 2 s and ten tries, where it had 3 s. |
| ba2ab982 | As strict. Only the figures skip such a message, and the verdict still fails it. |
| 314aff45 | **Its slow flow is twice as slow**, since a flow with pauses of 500 ms is now probed on purpose. |
| 3cbc3908 | The fix is right. A stream's error from the session always comes with the end of `closed` or `ready`, and a stopped sending half only starts a timer. |
