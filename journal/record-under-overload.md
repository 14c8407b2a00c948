# A record under overload and short memory

A model that had written none of the code tried [the bounded queue](bounded-queue.md), [floors and refusals](places-and-backlogs.md), [the logs' memory](memory-of-the-logs.md),
[back-pressure](waiting-for-members.md) and repeated closes, at ce945c89. **Nothing was lost in silence, repeated or misordered.** Four promises were broken, each with an error or a gap that was told.

## Promises

| Promise | Verdict |
|---|---|
| Bytes arrive in order and once, or the phone gets an error (P1, P3), beside dropped and refused packets | Held |
| A raw member hears a gapless run of one order, and a FIN is a receipt | Held |
| What was acknowledged before a close is still relayed, unless its gateway is killed | Held. 507 messages were lost with killed gateways |
| A FIN or a delivered close follows all that its gateway had accepted, behind a held room too | Held, in virtual time |
| A session hears one order or a gap, each message has one true fate, and `close` counts the unknown ones | Held |
| A dial that is refused is told so, and admission resumes | Held |
| Nothing hangs, and every gateway that is told to stop exits with 0 | Held. On 6% of a core a stop took 25 s, and drained the phones that had not moved |
| Bytes that wait for a receive rate stay with their senders, and end no stream | **Broken** (1) |
| A move, a take-over or a kill costs a session only a delay | **Broken** while memory is short (2) |
| A raw member keeps its place in a move, up to a second and 256 KiB | **Broken** while memory is short (3) |
| Two kills among five reset no raw member of the other gateways | **Broken** under overload (4), and then fixed |
| The logs take a quarter of the budget at most | Not kept on small budgets (5) |

## Finds

1. **A receive rate ends honest connections while memory is short.** The path lost nothing, and both ends read at once. In virtual time, one connection with 8 uploads on 200 KB was ended, and 13 of 40 on 1 MiB.
   On real sockets with 2 MiB, quinn phones lost a connection and two streams, and none in one run of 0.2.1, which admitted fewer. The gateway blamed gaps.
   Only its own refusals can have left those, and a refusal does not count as a dropped packet, which would excuse them. That cause was read, and not proved by a fix.
2. **Sessions get gaps while memory is short.** On 8 MiB one stop gave some 40 gaps among 100 players, after silences of 0.6 to 2.7 s. Kills, a pause and a lone take-over did the same, and there were 516 in all.
   A rolling restart on 32 MiB gave none. The rooms' limits say that there is less history then, but the table of failures has no such condition. Only a raw member's move has history held for it.
3. **A raw member can lose its place in a short move.** Two did, after 0.7 s of silence. Until the `Hold` reaches the log, only 200 ms or 16 KiB are spared.
   In virtual time a link of 250 ms each way is enough, with 95 KB missed.
4. **Two kills on a twentieth of a core** gave 15 members of the other gateways code 3, since the elections took over 6 s. "Let raw members outwait a slow election" cured it: two more records at ce36d0cf had no reset, though Raft changed its leader seven or eight times under the load.
5. **Loud rooms take a gateway past a small budget.** With 4 MiB and no fault, the gateway that was alone in its zone held 12 MiB for a moment and about 5 thereafter, and refused 500 dials.
   History is [charged late and partly spared](memory-of-the-logs.md#a-flood), which is the likely cause. In one zone's loss on 8 MiB, three phones of the other gateways were ended as the budget was passed.

A worker on a fiftieth of a core and 4 MiB ended 12 of 400 phones that said only short messages. Probably their bytes had been left unread for full rooms, which [counts as the application's doing](places-and-backlogs.md#bytes-that-the-application-leaves).

## Runs

24 records had quinn phones in raw groups and sessions side by side, 120 to 600 in all, on a lone gateway or on five in three zones. Budgets went from 2 MiB to the default, and gateways ran for as little as 2% of the time (`--cpu-percent`).
Raw members said 2.8 million messages, which were heard 5.7 million times. Sessions said 1.05 million, heard 2.9 million times. There were 7,000 echoed uploads, slow readers, and phones that said a burst and closed at its ACK.
The faults were kills of one, two and a zone, pauses, cuts, loss, rolling restarts, a drain, take-overs, and changes of network. Eight more runs traced find 1.

- **Admission.** 9,000 active phones on a fifth of a core had 99 dials refused in 15 s and none after, and no connection ended. The metric does not say which rule refused them.
- **Virtual time.** `tests/shards/held_rooms.rs` passed 1,000 seeds, and its check caught 5 of 5 planted lies.

## The checker, and what went wrong with it

It was new, and compares every two members of a room. It and the raw recorder are not in the repository. `testbed/resume/check.py` judged the sessions too.

- It caught 23 of 24 planted lies at first. It missed a tail that nobody heard, if its sender was the last to leave. Such a message is now owed to whoever stayed longer than the record's worst delay, and all 24 are caught.
- It flagged ten hangs. All were connections with slow uploads of about 1 to 2 MB, which still had ACKs when the recorder gave up.
- It flagged three more resets in a cut of 7 s. Their first gateway had been stopped earlier, so we take them to have moved to the one that was cut off.
- In one run the rig left a take-over's old process paused until it was killed. Sessions were told of the lost log, as they should be.
- While packets were being refused, 27 of 164 quinn phones' closes never took effect, and those connections timed out at the gateway. With 0.2.1 all 142 did. A window that is full of refused packets may hold quinn's close back. This was not traced.

**Not judged:** delays, datagrams, browsers, the gateways' side of errors, and a Moorline client's repeats of a close, except as sessions' closes end.

## A second reading of four commits

| Commit | Verdict |
|---|---|
| d5177f12, b47dac23 | Stricter on ACKs and repeats: only a refused packet is excused. **Weaker in one way:** a refusal now suspends P1's deadline of a round trip and 50 ms, four seeds that had failed then passed, and the promise was reworded to match. The checker allows a refusal on any small budget, however little is held, so it would miss a needless one. A refused packet's number stays excused from its ACK after a copy has been taken. |
| d27a8a24 | As strict. A phone that vanishes now hears packets too, but answers none: the gateway timed out 128 such connections and had no reset, against 126 and none with 0.2.1's phones. |
| 85633417 | As strict. The hooks still unwind, and the new deadline can only fail a test. |
