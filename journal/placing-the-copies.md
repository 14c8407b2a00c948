# Placing the copies

## The problem

[All copies acknowledge](in-sync-copies.md), so a dead or slow one stops its shards until its rows change. The planner must drop it within half a second, and must not
make an overload worse by moving copies. A wrong suspicion may cost work, but never a message. It is a pure function of the plan and the gateways' reports, so the simulators run the real one.

Since this was written, [a copy is replaced before it is dropped](replacing-before-dropping.md).

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a copy goes | Rendezvous hashing, as in the prototype, where 100 gateways led 12 to 32 shards each. Or the least loaded gateway of the least used zone. | The second. Gateways of a zone differ by at most one copy, and the simulation demands that 100 lead 18 to 23 each. Load is a count of copies, so a hot hall is not weighed. |
| When a gateway is silent | 500 ms, as in the prototype, or 400 | 400, which is four beats. The target is 600 ms for the whole repair. |
| A leaver | Drop it, or replace it first | Its lead passes at once, and its copy goes after the recruit is listed. |
| A slow copy | The same choice | It is *benched*: dropped at once if two remain, for 5 s, and for up to 40 s if that soon recurs. |
| Who is slow | Its own word, or its peers' | Its peers': a ping that is 250 ms late. The fewest gateways that explain all late links are blamed. |
| An overload | Count those in trouble at this instant, as the prototype did, or in the last 15 s | The last 15 s. With one or two, a blamed gateway is benched at once. With more, it must have been blamed for a second. With more than a zone's worth, only a link that is dead for 3 s counts, nothing is balanced, and a gateway takes 64 recruits at a time. |

## Mistakes

The prototype benched the last living copy for accusing two dead ones, made storms of benching in an overload, and began no log when all were leaving. Ours were:

- **Two deaf gateways of five were taken for an overload**, since two is more than a third. Their beats got out, nothing reached them, and others' rooms waited for as long as that lasted (over 7 s). The limit is now
  a third rounded up, and under half.
- **Two sick gateways accused a healthy one**, which was dropped before the others' reports came. That left a deaf copy leading a slow one, and it could bring no recruit up to date. A gateway that is slow, or finds
  most others late, is now no witness. One that has not answered for over a second never leads while another copy can.
- The first form of that took a shard down to one copy when the rest were leaving. A scripted test caught it.
- **An uneven overload was a storm.** On 40 oversubscribed machines with 50,000 phones each, gateways stalled in turn and seldom together, so each stall got a bench. Gateways that should lead 51 shards led 0 to 143,
  up to 1,400 shards lacked a copy, and links carried 41 MB/s where the cluster with a list had 21. The simulation had only made all gateways slow at once. With stalls in turn it changed each row 18 to 40 times in five seeds,
  and now at most 4 times. That has not been run on machines again.
- Two that accused only each other were believed at once, and the tie went against the healthy one. That now needs a second, as one accuser does.
- A plan for one death among 100 gateways took 58 ms, on the thread that also holds elections of 120 to 200 ms. Looking the zones up once for each shard made it 13 ms.
  A plan whose inputs are unchanged is skipped.

The waits that result are in [checking the log](checking-the-log.md).
