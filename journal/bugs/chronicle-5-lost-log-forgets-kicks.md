# chronicle-5: a lost log forgets kicks and closes

**Found by** a model that recorded a whole cluster under faults. **It is open in part.**

**How it showed.** A phone was in a tunnel while it was kicked from one room, a second was closed, and another device took its seat in a third. The lone gateway restarted. The phone resumed in all three.

**Cause.** Verdicts are in the room's log, and a resume that finds no seat gets a new one.

**What is fixed.** The replaced device now yields ([reports-3](reports-3-old-device-wins.md)). A kick or a close that comes after the loss holds ([K22](seats-5-kick-misses-a-join.md)).
What is left is a verdict that its player had not heard when the log was lost.

## Why no fix keeps all promises without a disk

The manual promises three things.

1. `kick` and `close` return once the log has them, also if the player is away.
2. After `Ok` the player hears and says nothing more there.
3. After a lone gateway's kill, a session resumes its rooms with a gap.

Take two runs. In both a phone is in a room and loses its signal, the gateway is killed and started again, the signal returns, and `admit` passes the player.
In run A the player is kicked before the kill. By 1 that returns `Ok`, and no packet of it reaches the phone. In run B there is no kick.

At the resume, the phone's state is the same in both runs, since it has received the same packets. So is the gateway's, since a killed process with no stable storage passes nothing on. No other phone need exist.
So the resume has the same outcome in both. By 2 it must end in A, and by 3 it must succeed in B. No code of the phone or the gateway does both.

The argument also covers a verdict that is forgotten after its day. Bounded memory cannot hold every verdict, so some run with a kick leaves the same state as one without.

## Giving up one premise

| Give up | What it takes | Outcome |
|---|---|---|
| 3 | End every resume from another epoch. | Built as [a patch](chronicle-5-end-every-resume.patch). In the ledger's tests the kicked player then stays out. But so does every other: a forgotten room and both devices of reports-3 end as closed. Each restart of a lone gateway, and each sleep of 10 minutes in a quiet room, would end the rooms of programs that rely on the resume. It was not kept. |
| 1 | Return `Ok` only once the phone has acknowledged. | Not built. `kick` would wait for as long as an app sleeps, and `close` for the slowest of its players. Programs that await them would hang with no error. |
| No stable storage | Write each verdict that is not acknowledged within a round trip to a disk, before `Ok`. | Not built. A lone server of the library has no directory, so this needs a new setting. **The proof does not cover a lone gateway that has a state directory, nor a cluster, which has its Raft group.** Both have this fix left to try. Either needs a new kind of stored entry that 0.3.0 can still open, a way to give those entries to each new log, and a bound on them. |

The application has stable storage, and `admit` is asked at each resume. A ban or a finished match that it stores before the call keeps the player out in every case.

**Test.** `known_issue_a_lost_log_forgets_a_kick_that_its_player_had_not_heard_of` in the ledger's `tests/seats.rs` is expected to fail.
