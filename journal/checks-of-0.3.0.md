# Seeds, planted bugs and fuzzing on 0.3.0

The cluster was redesigned for this release. Before these runs each of its modes had played 400 fresh seeds, and no planted bug had been tried on it.
They ran on one machine with 32 cores.

## A lost log, and a gateway that hears of it late

`--groups --seed 262` failed `unconfirmed kept`. All three copies of a log restarted, and a new log began and greeted a member. Another gateway had not heard of that, and went on
accepting a game server's messages. When it did hear, it gave up all that had no answer. The game server got `GroupLost`. The new member got no error, and lacked messages from after its greeting.

| The messages | Now |
|---|---|
| Those that had never left the gateway's queue | They go to the next log. No log can have had them. The old design did that too, and the redesign had dropped it. |
| Those that it had given to the link to the old leader | They are still lost, and that is a known issue. |

The second kind [cannot be sent again](a-lost-homes-messages.md#what-cannot-be-saved), since the gateway cannot tell whether the old log had ordered them. The old design kept them from being owed to anybody:
a new log waited until every gateway that was in had left the old one. The shards have no such round. A cure needs one, or a lease on the leader without which a gateway sends nothing, and which a new log outwaits.
Neither was built. The first lets one cut-off gateway hold up a new log, and the second adds a round trip to a quiet room's first message.

## The simulated leader that took itself for gone

`--cluster --seed 238` failed `cluster heals`. It was the model of the Raft group, not the product. With two members and one vote, each leader had not heard its own beat for 5 s, and passed the vote to the other at once.
That took two ticks, and beats come every twenty, so it never ended. The model's leader no longer counts itself as gone.
