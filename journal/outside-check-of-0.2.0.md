# The outside check of 0.2.0

## The problem

Each feature had been checked alone. [The audit](audit.md) has quinn and no cluster. The browsers' cases have one gateway. The routes' and the ferry's have no kill or move.
[The cluster's check](cluster-check.md) had only Moorline on UDP, and reading it showed more gaps:

- Its "store" was a sleep, so nothing compared what was stored with what phones were told.
- Its server on the handles rotated no keys, and its echo stopped reading after a failed send, against the manual's fourth rule.
- It judged no failed dial and no delay. A stream could wait for the whole run if it ended at last.
- It excused any connection that ended near a kill, on whichever gateway.

A second checker would have repeated the rules for rooms, so that one was extended, from the brief and the manual.

## The method

`testbed/cluster/run` plays 20 scenarios on two servers: `moorline gateway`, and one on the handles that follows the guide. Five gateways of two workers
stand behind the kernel's ECMP, each with a ferry. Reset keys rotate every 2 s, packet keys every 200 packets, and 100 connections a second change worker. Every start has an empty disk, but for two in `frozen_then_killed`.

Gateways are evacuated, killed, paused for 0.2 to 6 s, partitioned, and cut off from everybody. That also happens amid moves, amid an evacuation, with 2% loss and in a roll of the secret.
A cluster refuses take-overs, so one gateway alone has 16 of them.

306 phones share 39 rooms. They talk, echo, take ticks, make requests, flood, read slowly, leave by FIN and close in mid-burst. A run fails unless each device has heard each other one.

| Device | What it is |
|---|---|
| `udp`, `session` | Moorline, natively and by WebTransport. Players change address every 1.5 s. |
| `tcp` | Moorline through the ferries. Each change of the balancer breaks most tunnels. |
| `two-networks` | Moorline on Wi-Fi, cellular and TCP. Every 5 s, Wi-Fi dies both ways or one way, or both networks drop UDP, for 2.5 s. That excuses nothing. |
| `quinn` | quinn 0.11. Players change socket and address. |
| `chromium` | Headless Chromium, by WebTransport. |

One phone's logic drives all six. quinn and the page only take its orders, so the record has one clock and one format. Their readers cannot be paused, so neither plays the slow reader.

The server on the handles stores every message before it answers or relays it. The store is a file that takes up to 5 ms each way, and one time in 50 up to 200 ms.
Rooms and echoes are parked between messages, and requests are held. Each row has the count that was saved with its stream or connection. Odd gateways allow `moves_unread`.

## The promises

[The older rules](cluster-check.md#the-check) stay.

| Promise | From | Rule |
|---|---|---|
| Bytes arrive in order and once, or both ends get an error. New keys and IDs cost no data | Brief 1 and 3 | content, sequence, stream ended |
| A reset is true, and lost state never hangs | Brief 2 | false reset, stall |
| A failed handshake affects only itself, and accepting goes on | Brief 4 | dial failed: only beside a kill, a long pause, a cut or a drain |
| Streams are never stalled | Brief 5 | long wait: no answer, greeting, tick or FIN takes 6 s outside such a fault and the 7 s after it |
| One gateway's fault ends no connection of another | cluster.md | lost on a live gateway: a gateway stores each connection that it held until the idle timeout |
| An evacuation, a take-over, a short pause and a roll of the secret end nothing | cluster.md, operations.md | connection ended, stream ended |
| A phone keeps its connection when its network or its tunnel dies. The promises hold by TCP and for browsers | routes.md, ferry.md, browsers.md | all, on those devices |
| A member gets a gapless run of one order from its greeting on, or code 3. The FIN confirms | cluster.md | one order, gap |
| A closed connection's messages are delivered | cluster.md | last words |
| A task may await anything while it holds its stream, and each byte is offered once | guide.md, take-over.md | stored wrongly: each stream's rows are its messages, once and in turn. answered but not stored |
| What a close confirmed can be read | promises.md | delivered but not stored: only within 1 s of a kill |
| A stream's and a connection's saved state pass with them | take-over.md | saved state |
| SIGTERM exits with 0. Nothing panics, is repaired or is left over | cluster.md | the harness, from exit codes and metrics |

After each clean run, 16 lies are planted in its record one at a time, and 9 more where there is a store. The run fails unless the right rule catches each.
Once a bug was planted in the server too: its echo parked while it awaited the store. That broke saved state, sequence and stream ended 31 times each, and stored wrongly 5 times.

It does not judge the bound of one round trip and 50 ms, overload, bad handshakes, datagrams or Firefox. The audit, the simulator and the browsers' cases do.
All machines share one clock, and the network adds no delay.

## The first run

At 5215e6f2, with 14 scenarios, 22 of 28 runs passed. No stream lost, repeated or changed a byte, and the store had all that it should.

| Failed | Cause | What changed |
|---|---|---|
| `killed_amid_moves` on the handles: 3 Chromium sessions of a live gateway ended 63 ms after another was killed | The first guess was a false reset, since they had just left the dead gateway. Chromium's net log, in a second run, said `ERR_CONNECTION_REFUSED`. The dead gateway had been forwarding for them, and one ICMP "port unreachable" from its kernel ends a session. | No gateway can prevent that. The manual now asks for a firewall rule, and the lab has it. The judge is as it was. |
| `cut_off` on the handles, and `tunnel` on both: 11 Chromium sessions ended 6.4 to 7 s into an outage | "Network blackhole detected". The manual had promised the idle timeout. | The manual says so. The judge allows it only for Chromium, after 6 s with no answer that began in a fault. |
| `take_overs` on the handles: 36 dials by TCP were refused | The scenario had killed the only ferry. The check was wrong. | A `tcp` phone's dial may fail until that ferry listens again. |
| `long_pauses` never began | Chromium crashed before it had loaded the page. | The lab starts it again. |

An excuse written before that run had let Chromium's sessions end within 7 s of any fault that costs rooms, since a page is not told that it was closed as unsettled.
It hid the second row on the other server, so it now ends 1 s after the fault. Without it, `partitions` has 7 cases, and its gateways had counted 7 unsettled moves.

## The second run

It had the 15th scenario, and the strict rule of the next section. 25 of 30 runs passed, and the ICMP cases were gone.

| Failed | Cause | What changed |
|---|---|---|
| `cut_off` on the handles, and `partitions` on both: 11 times last words | See below. | |
| `partitions` again, and `hindered_evacuations` on the handles: 7 Chromium sessions | The new allowance had asked for silence. These still heard their gateway, while their own packets were forwarded into the cut. In five, the connection had moved to a healthy gateway, yet nothing reached that for 7 s. Three Moorline phones waited as long. **Not traced.** | The allowance asks that nothing was answered. |
| `short_pauses` on the handles: one dial by TCP | The balancer changed within the tunnel's own handshake, and another machine reset it. A tunnel that ends before it opens fails the dial at once, though a second try would have worked. | Nothing in the check. |

## Last words in a partition

"Last words" excuses every fault that costs rooms, though the manual excused only a lost gateway. With the rule as strict as the manual, the same records have 8 cases in 4 runs.
Each time a phone closed without a FIN during a partition or a long pause, was told that all was delivered, and never saw code 3. Members lacked its last 7 to 34 messages. Where there was a store, it had them all.

The second run had 11 more. "Trust only the FIN" held in all, but other sentences promised more. There are two causes:

1. A member that had had `GroupLost` dropped all that it published later, since that could follow a gap. The guide's loop read on, so those bytes were acknowledged. The room itself had lived on.
2. When a home goes out, unconfirmed messages are given up, since they could repeat.

The first plan was to correct the manual for both, and keep the old excuse. The second reader refused that for the first cause, which is a bug.
The second is a known issue. The rule now excuses only a kill within 1 s of the close, and a witness that joined after the sender, beside a fault, and so may be in a later order.
On the old records it still fails `cut_off` on the handles, in both runs.

The second reader agreed with the allowances for Chromium and the dead ferry, and with the firewall rule.

## The third run

At 249119ec, 27 of 30 runs passed. `cut_off` on the handles was among them, and passed once more by itself. Other work kept the load at 44 to 133 on 32 cores.

| Failed | Cause | What changed |
|---|---|---|
| `evacuations` on both: 21 long waits, at a load of about 125 | Chromium's echoes took up to 7.9 s, in one run from before any fault. No other device's took 1 s. | No rule. The check now prints how long the page takes for an order that needs no gateway. At a load of 110 that was 0.7 to 2.2 s, beside echoes of 2.4 to 4.0 s. |
| `all_leave` on the handles: all 44 of the page's phones stalled | Chromium 156's renderer crashed as the drain's deadline ended its sessions. It did so in 2 of 4 runs, with a null pointer at the same instruction. **What triggers it is not traced.** | No rule. |

## What the rules had left out

| Promise | Now judged by |
|---|---|
| A room's messages do not stall. Only greetings and FINs had been timed | long wait |
| A gateway that is cut off from the others still accepts. Any partition had excused a failed dial | dial failed |
| What a game server's `Publisher` confirmed reaches every member | gap: on the handles, each room has one more phone that speaks through a publisher |
| A member with no error gets all that a living gateway took after its greeting, [whatever became of the home](a-lost-homes-messages.md) | last words, without its excuse for a later order, and stored but not relayed |
| The list can change with nobody harmed | `list_changes` |
| The same promises hold when faults meet | `homes_killed_in_turn`, `killed_behind_a_fault`, `leaves_with_unconfirmed`, `barely_out` |

One allowance is new, and was written before the code that needs it was run: beside a long pause or a cut, each move that the gateways count as [lost](lost-moves.md) may explain one reset.

Still not judged are the 2 s for code 3 (the rule allows 7), a needless code 3 beside a real fault, the stop that tells a member of its own lost message, and that a restarted gateway
resets its phones before they time out. A close within 1 s of any kill is excused from last words, though not from the store's rule.

The additions found three faults, which are fixed.

| Found | How it showed |
|---|---|
| Siblings stopped forwarding to a gateway that was taken off their lists, as the manual says to do first | In `list_changes`, 18 phones were not heard for 2.5 to 13.4 s. |
| A woken home put old messages, which their sender had given up, into the room's next log | In `long_pauses`, a member got a sender's message 38, and then 29 to 37. It showed in 1 of 8 runs with such pauses, so later passes prove little by themselves. |
| A source reset phones whose moves a paused target had already answered | In `long_pauses`, 3 resets stood against 2 lost moves. In that run a Chromium listener also lost its session 4 s after the pause, which is **not traced**. |

Between the third run and the last, five more runs broke long wait at a load of 93 to 134, and Chromium's echoes were the slow ones. In three of them three separate browsers stood still and went on in the same second.
One run missed a planted lie, since a stream that had one long wait could not be given another. Each wait now counts.

The check also counts closes that were told "delivered" and whose last words nobody heard. After the fix for a lost home there were 8 to 13 in each run of `cut_off`, `partitions` and `long_pauses`.
No member without an error was owed those messages, but their senders were never told.

## The last two runs

Both were `JOBS=4 testbed/cluster/run`, with the same rules. Neither had a wrong, repeated, reordered or missing message by those rules. The second was made because one more fix had landed.

**At ae0e9433, 30 of 40 passed,** at a load of mostly 100 to 180 on 32 cores.

| Failed | What the record shows |
|---|---|
| `evacuations`, `keyring` and `short_pauses` on both, and `lossy_evacuations` on the handles: long wait | Chromium's echoes took up to 6.6 to 18.6 s, and the page's own orders 1.3 to 11.3 s. No other device's took 2.5 s. |
| `killed_amid_moves` on the handles, and `killed_in_evacuation`: 12 Chromium sessions ended | They reported data more than 1 s after a kill, so they count as a live gateway's. The page's lag would explain that, but it is not traced. |
| `all_leave` on the handles | The renderer crashed again, at the same instruction. |

**At 86d4ed22, 38 of 40 passed,** at a load of 24 to 89, with 19.6 million messages. Each of the 38 caught all its planted lies. No rule was changed for these failures. The last two were [looked into later](just-after-a-fault.md).

| Failed | What the record shows |
|---|---|
| `cut_off` on the handles: two quinn phones had code 3 too late | They heard nothing on any stream until 7.5 s after a cut of 8.5 s. That fits [quinn's stall after an outage](../docs/limits.md). |
| The same run: a slow reader had code 1 after 1.6 s in a flooded room, when the judge finds under 256 KiB that could have waited | **Not traced.** It joined 54 ms after the cut healed. If its gateway was still behind, it was also owed a burst from before it joined, which the judge does not count. |
| `barely_out`: a close by TCP ended as undelivered | **Not traced.** It ended 9 ms after its last message, 1 s into a gateway's pause. No move was lost. A stop with code 3 that crossed the close would look so, but the phone records no stops. |
