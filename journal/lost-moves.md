# Resetting a phone whose move was lost

[unanswered-moves.md](unanswered-moves.md) has since replaced these rules.

## The problem

If a target died in a move's round trip, the phone kept sending to the source's IDs, and got no reset. The source [remembers where a name went](moves-between-gateways.md#claims) for 109 s,
so the phone waited its whole idle timeout of 30 s, and the application had its last calls after 35 s. A phone whose gateway is simply restarted is reset in 2 s.

## Options

| option | why not |
|---|---|
| Reset as soon as the target is out | It may have passed the connection on, and the holder may be cut off from the source. A scripted test has that. |
| The source closes with the record's keys | The target may have used the same packet numbers. |
| Ask everybody whenever a gateway leaves | After a rehash every gateway has sent connections to every other, so each exit would cost 160,000 questions among 400. |
| **Ask everybody once there is cause** | Built. |

There is cause if a target's term has left the view, and a record to it has no answer.

## The argument

A pass now names its term, so a source knows the only term in which a record can be adopted. The *search* is the inquiry of a process that starts.

1. It begins in a view that lacks that term. So the target adopts nothing more, sends no record, and closes what still has our IDs before it is in again.
2. Whoever got the connection from the target is in that view and tells of it, or is out too. A record on its way is refused, since an answer changes the pass. The source changes its own at the end.
3. Any such news has a higher count of moves, and replaces the entry. Only entries that are still the source's own note of its send are forgotten.
4. Their records are given back under the same lock, so no later refusal restores one. An earlier answer has withdrawn its names from the search.

My first design also forgot names that a sibling had said were at a gateway that is out. That is wrong: the sibling may still hold the record, and restore it after a refusal.

I also first reset answered moves whose phones had not settled. The check from outside saw that as more resets than lost moves: a paused target still held such a connection, and would have closed it with a reason.
Those are left to the target again, so they time out if it is dead.

## The price, and what is left

A target that is paused until it is out, in that one round trip, now ends those connections. They used to wait for its refusal. The source cannot tell it from a dead one.

A phone that still uses the IDs of a gateway before the source, after two quick moves, times out as before. Only an ID's issuer resets it, and that one did not send the lost record.
