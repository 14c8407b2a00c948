# A second copy of each log

A model designed and built this, from a model's review of the cluster.

## The problem

A room's log had one copy. A home that was killed, cut off, or paused for a second took with it what it had been sent, and what it had confirmed by a FIN or
`Publisher::confirmed` ([known-1](bugs/known-1-one-copy-of-a-log.md)). [A lost home's messages](a-lost-homes-messages.md) shows that only replication can save those.

Of 100 seeds with exactly one fault, 48 failed on eb4eec6e: 35 `accepted lost`, 11 `publisher stall`, 1 `confirmed lost` and 1 `needless loss`.

## The options

| Option | Verdict |
|---|---|
| Any second gateway acknowledges, and the longest copy goes on | Unsound, in a random model. Cut the home off with that gateway: they confirm entries whose offsets the survivors fill with others. |
| Three copies and a majority | Not built. It adds half again to the memory and traffic, and the leases already say who has gone. |
| **Two named keepers, and all must acknowledge** | Built. The random model passed 140,000 runs, and caught 17 of 17 planted mistakes. |

## The rules

`cluster/groups/copy/mod.rs` states them. A keeper is struck off only after its term has ended, which the view shows, or on its own word. So a copy whose gateway
has never been out has every entry that anybody was given, and its keeper can become the home without asking. Epoch and offsets stay, so a replica only attaches again.
Two keepers may lead at once. Neither gives anything until the other follows it, and only the lower reign does.

A hand-over is: recruit the gateway that ranks first, name it heir, follow it, be retired. The second is usually the next in rank, so it is often the heir already.
A log that nobody reads retires its keepers before it is dropped, or one of them would take it up.

### The inquiry is a wave

The model took it for one step. In fact a gateway may answer, and be recruited afterwards. Four rules close that:

- A gateway withholds its answer while it has a copy, sure or lapsed, that the asker wins and does not lead.
- It gives a ticket only to the gateway that ranks first in its own ring, or if it ranks first itself. Once it has answered, that is the asker.
- Its answer voids its empty tickets.
- The inquiry begins again whenever a member goes out before it has answered.

A keeper of a newcomer's log would withhold for ever from an asker that had not heard of the newcomer. So an asker asks again when its rivals grow.

### When all keepers have been out

The model had lapsed keepers lead and recruit. Here a lapsed copy is frozen, which is simpler: the keepers compare stamps, and the highest that all the others
still list is the log.

It may resume only if no other log has begun. The model inquired for sure copies and members, **which misses a log that has come and gone**: a member on a paused keeper
would go on with a silent gap. So each gateway is a *witness*: it knows since which of a sibling's terms no inquiry has left that sibling out. Every process of the
copy's last view and of the present one must vouch. Otherwise the log ends, and for 5 s tells each replica that asks which of its entries nobody has had.
So must each that has shown on a roll in between, since [it may have been in alone](bugs/groups-400047-unwitnessed-log.md).

### A cut link between the keepers

Both are in, so neither can strike the other, and the room would stop on every gateway. Once the link has ended, the home retires its keeper by way of a third gateway.

### Beside 0.2.0

That release skips unknown frames. A gateway announces that it keeps copies, and only those that have are recruited. For an old home, a log retires its keepers and
is sent as before (`homes/unkept.rs`, which can go with that release). An old gateway is no witness, so a lapsed log ends beside one.

## What failed on the way

| Mistake | Found by |
|---|---|
| A keeper that follows did not answer a lapsed copy that it no longer listed, so that copy blocked its room for good | 21 of the first 150 seeds with one fault |
| Attaches that waited at a home stayed there when its heir took over | 1 of 200 harsh seeds |
| Nothing was given while a recruit's name went round, so a hand-over stalled its room | A scripted test |
| Entries for a paused keeper piled up in its way, past the memory budget | A scripted test |
| A new log was dropped as unread after 4 s, while its first attach still waited for a slow second keeper, again and again | Overloaded seed 383 |
| After an outage of all, the first gateways to return began a new log before the keepers were back in their view. An inquiry now waits up to 600 ms for the last view's gateways. | A scripted test |
| The cure for the stalled hand-over also let a home give entries right after a strike, which [forked logs](bugs/keepers-3-lost-heir-forks-a-log.md). Seeds with one fault should also aim at a gateway that is taking its rooms back. | A tester, on real processes |
| A mute home's own replica published, and the other keeper never heard that it had attached, so it forgot what that replica could repeat. A successor now always waits for its last home. | Seed 1098 with one fault |

## The sweeps

2,060 fresh seeds passed as it was first merged, 800 of them with one fault, and 1,000 just before its wait for stragglers. 600 passed after the fix of the fork.
The four new planted bugs apply, and have not been run.

## Cost

**Nothing was timed.** By count:

- A message takes four hops between gateways for two, or two for none at the home. Each may linger up to 2.5 ms. One that meets a hand-over takes six for four.
- A new room takes two more round trips.
- Each log is in memory twice. A keeper with members gets each entry twice, and each change of home sends the whole log to every other keeper.
- A fault stalls two rooms in N, where it reset one. A slow second keeper slows its room.
- A log that a dead gateway has read or led stays until that gateway is replaced or off the list.

To win some back: flush keepers' letters at once, let a keeper's replica read the copy beside it, and send a known keeper only what it lacks.

## What is left

A fault that takes [both keepers](both-keepers-away.md) has an entry of its own. A keeper that has been out [owes its copies at its exit](bugs/heirs-1-stopped-keepers.md).

A log has one copy from the loss of a keeper until the next has been recruited. It gives nothing meanwhile, but a second fault then loses it.
