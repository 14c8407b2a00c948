# Numbers, leases and claims under a control plane

## The problem

A gateway may answer an ID with a reset only if no live connection can use it (P2). A connection that moves takes its IDs along.
The [first argument](moves-between-gateways.md) for that rested on the judges' rule: any two gateways that are in see each other at every instant,
and one that goes out closes what it has adopted. A Raft plan gives no such rule. It reaches each gateway late, and not at all without a majority.

## Options

The first two were weighed by reading, and not built.

| option | verdict |
|---|---|
| Keep the rule, with a lease of 5 s from Raft in place of the judges' | Five seconds without a majority would close every unsettled connection in the cluster, and stop all moves. Phones would depend on the Raft group. The leader would also have to remember its promises. |
| No lease: a restart asks every member of the plan | Safe, and the least code. But a machine that dies for good would hold back every later restart's resets until an operator removed it. Skipping those that have been silent for long is unsound: two gateways that only hear each other go on moving connections. |
| **A lease to adopt, which outlasts the IDs** | Built. It ends no connection. |

The price: a gateway that restarts while another is silent sends no reset until that one is back, restarted, removed or lapsed.
[No reset could be safe sooner.](limits-of-control.md) So after two crashes, of which one is for good, the other's stock phones end by their idle timeout. With the 5 s lease they would have been reset after about 10 s.
A gateway that stops cleanly leaves the plan, and holds nobody up.

## What is assumed

Of control:

- **C1.** All processes see one sequence of plans, each perhaps with gaps and delays. A process's ID is random, and lasts for its life.
- **C2.** A plan has one process for a number. A process leaves the plan only once it has *ended*, and never returns. It has ended if it has shut down,
  if another has locked its state directory, or by an operator's word: `remove`, or starting another machine with its `--id`, or with a restored or copied disk of its, while it is silent.
  The lock is proof only on a filesystem that has locks.
- **C3.** A number passes to another disk only by that word, or when none of its IDs can be in use.
- **C4.** A member becomes `Lapsed` only after the committed plan has had it `Silent` for all of its `lease_s`, by one leader's clock. Each new leader counts afresh.
- **C5.** `Renewed(t)` follows a plan that was current at some time after `t`. That is a Raft read. The leader remembers nothing of it.

Of the world: clocks' rates differ by under an eighth, but for [stops](#a-clock-that-stops) of a gateway's, a phone's clock counts its idle timeout, and a connection's records spend under 30 s on their way while it keeps one name. A *name* is what the IDs of one stay on a gateway share.

An operator's word can be wrong. The process that was taken for ended then goes on serving behind its cut, and its successor may reset its phones. It shuts down as soon as it hears a plan without itself.
The same holds after a `recover` that has lost a member's admission. No design can do better and also keep a gateway's own connections independent of the cluster.

A gateway that has an `--id` or a remembered number serves before it is admitted. If a listed process has that number, it can reset the newcomer's phones: R1 protects only the listed one's.
That lasts 2 s with a leader, until the newcomer is refused, and without limit if there is none. The proof below covers only names that an admitted process issued, or one whose number no live process had.

## The rules

- **R1.** A process sends no reset before a plan lists it.
- **R2.** It counts each member's lease to `t` + 8/9 `lease_s`, less a name's lifetime, if the plan that came with `Renewed(t)` has that member `Up`.
- **R3.** It adopts a record only if every name in it is due before the lease ends. A connection is closed if it keeps a name that is due, as before.
  It sends a record only if the same holds for the target's lease, and `t` is no earlier than the connection's seal.
- **R4.** A record must bear the target's present *pass*. That changes with each answer to an inquiry, and when a lease follows one that had run out.
- **R5.** A gateway remembers each name that it has had, with where that went, until well after it is due.
- **R6.** A process that starts sends no reset before all the *holders* of one plan have told it what they remember of its number's names. Holders are the members that are not `Lapsed`.
  The plan must be one that was current after the inquiry began. If a holder leaves that set without an answer, the inquiry begins again with the plan that shows it. It also ends when every earlier name must have been forgotten, and the longest `lease_s` of its first plan has passed, since an earlier process may have had a longer idle timeout.
- **R7.** A source uses a record's keys again only after the target's refusal. It gives the record back to its application only once the target has left the plan, or as it exits itself.

`lease_s` is 9/8 of two names' lifetimes and 30 s, which is 192 s by default. A gateway renews every 0.6 s, and at once for a connection that is to move.
So without a majority every connection stays where it is.

## The proofs

**Lemma. Whoever has a connection with another process's name at time T is a holder in the plan at T.** It adopted the connection under a lease that lasts beyond T (R3), from some `Renewed(t)`.
A plan after `t` had it `Up` (R2, C5), so it turned `Silent` after `t` if at all, and is not `Lapsed` before `t` + `lease_s` on a leader's clock (C4). That is after its lease. It has not ended, so it is listed (C2).
A source that awaits an answer counts as having the connection, since a refusal restores it with the same due times.

**No ID that may be alive is reset.** Take a name N of number A, and the process P that resets it.

1. P is listed (R1), so every earlier process of A has ended (C2, C3). A second live process with that number is not listed, and sends no reset.
2. If P issued N, its directory has N while the connection is there. It notes a move before it frees the slot, and remembers that (R5).
3. Otherwise let V be the plan of the inquiry's last round, current at some T after P began. P resets N only if no holder of V told of it. Suppose that N's connection is alive later. At T it was either on a gateway or on its way to one.
   - On a gateway: that is a holder in V by the lemma, and answers after T. It remembers N even if the connection has left since (R5), so it tells. Had it ended before its answer, this would not be the last round.
   - On its way, from a source that lives at T: the same holds for that source.
   - On its way, from a source that has ended: the record has a pass from before T, and only its target can revive it. If the target is a holder in V, it adopts before its answer and tells, or refuses afterwards (R4).
     If it is not, it is `Lapsed` at T, since it was listed when it gave the pass. Its lease has then run out, so it refuses (R3), and a new lease comes with a new pass (R4).
4. A running process forgets a name early only after a [search](unanswered-moves.md), which is an inquiry under R6. Its argument needs only that the plan has all who had the name when it began, and the lemma gives that.

**No nonce is used twice.** A record is written to one link, once, and a link reaches one process. That process decides each record's number once, and remembers the answer. The source sends with those keys again only after a refusal (R7).
A record that is given back sends nothing. None of this uses the plan, so no fault of control can break it.

**A gateway's own connections do not depend on the cluster.** Only two things in this layer end a connection: a name that is due, and an operator's word. A view never ends, and neither links nor forwarding need a lease.

**Removal ends the wait for a dead target.** A source sends only to a process of its plan, so by C1 and C2 that process's absence means that it has ended. The source ends the link at once, gives the record back, and searches.
A lapse does not end the wait, since a target behind a cut may be serving the connection.

**A cut between two gateways costs only time.** Any member that is not `Lapsed` may be a [detour's](detours.md) relay, and only an echo chooses it. So detours need no fresh plan. With no relay, the link ends and is dialled again.
Records are then recalled, and an inquiry waits. No rule above takes silence for an answer before a lease has passed.

## A clock that stops

The clock was `CLOCK_BOOTTIME` already, which counts a suspend. But a hypervisor can pause a machine so that none of its clocks sees it. Such a gateway woke `Lapsed` with a lease that looked good,
adopted a connection from a source whose plan was as old, and the source's next process reset it. The simulator showed that at the first try, with one clock stopped and with both.

| option | verdict |
|---|---|
| The source counts the target's lease too | Built. It cures a target's stop, but not two machines that are paused with one host. |
| And that lease must be younger than the connection's stay | Built, and replaced. The phone is then the stopwatch: it ends the connection after two idle timeouts of silence. So a stop that it has outlived was shorter than a name's lifetime, which the lease now has to spare. |
| **Hold each sealed record until a Raft read that began after the seal** | [Built last](#a-renewal-after-the-seal). It needs no gateway's clock. But every move silences its phone for a read, and nothing can leave without a majority. |
| No lapse | As [above](#options): a machine that dies for good would hold back resets until an operator removed it. |

We held a stop of the target's after the record has left harmless in the same way: the phone hears the target and retires its IDs, or times out. A leader's stop only makes a lapse later.
The price: the lease grew from 113 s to 192 s, which is how long a restart beside a dead gateway sends no reset, and renewals from one in 5 s to one in 0.6 s.
With renewals only on demand, 28 scripted tests failed, since a new connection could not move once the majority had gone.

**We took what the second option left for a limit of moves without a majority.** Let two gateways lose the majority. In one run 20 s pass. In another both machines are paused together several times, each for less than the idle timeout, until the lease has run out, and their clocks count 20 s.
A stock phone tells no time, and one that is in a tunnel during the pauses sends them the same packets in both. So they act alike. If the connection moves in the first run, it moves in the second, to a gateway that the
majority cannot tell from a dead one. The restart must then either reset it or never reset beside a dead machine. So only the last two options are safe against such clocks, and each makes every cluster wait for it.

**A second reader refused that as a limit of the product,** since the manual promises no move for good without a majority, and the third option cures it. The rest is also wider than we said. Only the source needs short stops, and two suffice.
The target needs one, of any length, and one long stop of both suffices if a sleeping phone's clock stops too. That was known-7.

### A renewal after the seal

A record leaves only once a renewal that was asked for after its seal has shown the target `Up`. The target then lapses no sooner than `lease_s` after the seal, by a leader's clock, whose stops only make that later.
A sealed connection is silent, so no number of stops of its source can keep the phone waiting for more than two idle timeouts. A record that is taken back needs a new seal, and so a new renewal.
The lease keeps its spare lifetime, since the last packets of the sealing step may leave after a stop.

**So no ID is reset until a whole lease of true time after its connection's seal.** A target whose clock runs has closed a connection that still keeps it by then (R3). A target that is cut off and stopped may not have, and the phone then gets a reset in place of that close.
A reader found two such schedules, which no test plays. In one the phone sleeps and its own clock stops too. In the other only its way down works, so it retires nothing, and the target's probes between eight stops keep it waiting.

| option | verdict |
|---|---|
| Read just before the seal, so that the phone waits for nothing | Unsound, by reading. Only the source's clock says "just", and each packet that it sends between two stops restarts the phone's timer. |
| Read while the record travels | Unsound, by reading. A source that dies before the answer cannot take the connection back. |
| Seal whenever asked, and take the record back if no renewal comes | Not built. With no majority a handler's wish would silence its phone again and again. |
| **Seal only if a renewal of the last 250 ms has shown the target `Up`, and hold for those same 250 ms** | Built. A hold that runs out has shut that gate by itself, and a late answer does not open it. So a lost majority costs a phone one wait at most, with no further state. |

Slow links add to the 250 ms, up to a quarter of the idle timeout, as for the barrier. The barrier's own 100 ms would not outlast one lost beat.

**The price.** The freeze grows by one Raft read, beside the barrier: a round trip to the leader, and the leader's to most voters. The control's thread first waits for up to 5 ms between beats, or 0.5 ms for each gateway of a larger cluster.
The first move after a quiet spell begins up to 50 ms later, while its phone is served. Nothing moves to a target that the plan has `Silent`.

- **A target that had just returned cost 64 records their whole hold.** The one renewal after their seal had it `Silent`, and nothing asked for another. A held record now asks again.
- **The hold let a move's claim pass its record, and 5 seeds of 1,000 then reset a live connection.** My own 100 had passed. A source tells a restarted issuer that the connection is on its way there. The arrival had the same count of moves, so it was taken for old news,
  and a search found the name nowhere. An arrival now wins that tie. The barrier had allowed the same, but seldom held a record.
- **A record that was taken back was in no list for a moment**, in which a search on another partition could miss it. Its names are now noted under the same lock. This was found by reading, and no test reaches it.
- **Most of the 28 tests had a majority.** They ran the world without the simulated control, to stop at the instant of a move. So did the seeds' fault in mid-move. `Site::run_to_release` runs both, and stops once the record is on its link.
- **The shards' scenes pause or slow one gateway that leads both the room and Raft.** A move would then wait with or without its barrier, so there the simulated control renews at once.

**The second reader's verdict, by reading: the rule holds.** A renewal from before the seal, a record that is taken back, a second move in a tunnel, and a source that stops with the record on its link each gave no reset within the lease.
The two schedules above end only a connection that was due to be closed. Wishes are tried every 50 ms, so renewals every 0.6 s cannot keep the gate shut.

The changed tests are as strict. The one without a majority changed with the promise, and now forbids more. The scenes with `renews_at_once` keep C5 and their schedules, but some make moves that the product would now put off.
One check is weaker: no sweep plants a lease that is too long, and nobody has seen the scripted test fail for it.

## One link for each pair

Two gateways that dialled each other at once kept two links, and used the older. After a long pause that was the one that the sibling had given up, and rooms waited 2.0 to 2.5 s more until probes had ended it.

| option | verdict |
|---|---|
| The newer link replaces the older | Not built. Two dials at once would lose what the first link had taken. |
| Never end a link while the plan lists its process | Not built. The link would come back with a round trip of seconds and the smallest window, and a path that has narrowed would never be dialled again. |
| **The lower number takes or declines each connection before either end uses it** | Built. It costs half a round trip. |

A dialler names the last link that it has given up, and only that lets a new link replace one that is up. A gateway dials each sibling that the plan shows to be back, so the one that was paused need not find out by itself.
In the simulator, with its socket overflowed and nothing sent, it has new links 5 to 35 ms after pauses of 3 to 10 s.

## What the simulator found

Its control is one plan, changed in one order by the real planner. Beats and answers take the simulated wires, and a voter leads while it reaches most voters.

- **A gateway that restarted with no majority forwarded nothing**, since it had no plan (2 of the first 1,500 seeds of moves). Phones of healthy gateways timed out. Any voter now gives a starting process its last plan, of which it takes only the addresses.
- **My first rule for a target was that the plan must have it `Up`.** A pause of 400 ms then stopped moves to it until Raft had committed its return. Its grant already shows that it runs, so it need only be a holder.
- **A link to a removed process was left to its probes**, so removal took 2.3 s more to end the wait.
- **A dial that reaches the wrong process fails in a millisecond.** Among judges that lasted a second. A plan keeps a silent member's address for minutes, so such a dial now waits 300 ms before the next.
- **A gateway that restarted with no majority did not know where its moved connections were.** This one was found by reading. It now dials its siblings at its first plan, and they tell it.
- An evacuation whose siblings were all full could begin its drain a second late, on either layer. It counted a sibling that had just declined as a place to go.

With those fixes, 3,000 fresh seeds of `--cluster --control` and 3,000 of `--moves --control` passed. A harsh seed no longer excuses a connection that was closed because its gateway went out.

| planted bug | caught by |
|---|---|
| Connections are adopted with no lease | P2 reset, within 15 seeds |
| A lease lasts twice as long as the plan waits | P2 reset, within 15 |
| An inquiry does not ask the silent | P2 reset, within 4 |
| An inquiry waits for a process that has ended | Not in 400 seeds, until they demanded that resets resume. Then the first. |
| A view runs out | The first seed |
| A gateway that is not admitted forwards nothing | A needless end, within 116 |
| Two dials at once give two links | The first seed |
| The pass outlasts a lapse | A scripted test |
| A record is given back once its target is silent | Three scripted tests, and not 400 seeds |
| A new link replaces one that nobody has given up | Three scripted tests, and not 300 seeds |
| Nobody dials a gateway that has returned | A scripted test |
| Resets before admission | A scripted test. Its first form missed this, since IDs that may move are spared anyway. |

Since a record awaits a renewal, no seed should reach the first two: the phone has timed out before such a record is adopted. So the first patch now takes the source's check out too, and the second is gone.
Both are left to `a_record_that_waits_for_its_target_through_a_lapse_is_refused_with_the_old_lease_and_with_a_new_one`.

No test aims at R6's demand for a fresh plan, or at R2's that the plan has the gateway `Up`. Those rest on the argument alone.

## Exits

A gateway leaves the plan when its last partition has shut down, since the others take its absence for its end.
These are single runs of real processes with no phones, on a busy machine, with the default drain timeout of 25 s. All exited with 0.

| stopped | time |
|---|---|
| All five, or three of six | 1.1 s |
| One of five, beside a dead one | 1.1 s |
| The other four, beside a dead one | 25.2 s |
| The last of three, beside two dead ones | 25.1 s |

In the last two, the silent gateway may be cut off with unconfirmed messages, so the last copies stay until their deadline.
