# When both keepers are away

A model designed and built this.

## The problem

Among five gateways or more, one pause or partition can take both keepers of a log while the rest stay in. The rest begin another log within 2 s. They gave up
what they had sent in the 1.3 s before, although phones had had their ACKs and nobody had died: 75 to 81 messages in a scripted room of five phones.

## Not everything can be kept

The survivors cannot tell two dead keepers from two that are cut off. Nor can they tell whether a message *a* was [given to members](a-lost-homes-messages.md#what-cannot-be-saved)
on the keepers' side. So until a keeper speaks, *a* can go to no other log. Now let its gateway accept *b*. One of three things happens:

| Option | What it gives up | Verdict |
|---|---|---|
| *b* goes on, and *a* is dropped | The message | As before. Kept for a `Publisher`, which has had no acknowledgment, is told within 2 s, and may publish its next state. |
| *b* waits for *a* | The room. After two machines of five have died, a tenth of the rooms stay shut until an operator acts. | Not built. 0.2.0 promised that such a room works in 2 s, and four tests hold it to that. |
| *b* goes on, and *a* follows later | The order between *a* and **another** sender's *b* | Built for members. |

A sender's own order is never given up, so a member's later messages wait with *a*. Its phone has had code 3, and goes on in a new stream. A game server has no new stream, so for it
the third option is the second.

`a_partition_that_takes_both_keepers_loses_no_message` asks for game servers' messages too, so it is still expected to fail.

### No other protocol does better

Let fewer than half of the judges hold an entry before a member hears it. Then one partition can put all its holders on the side that goes out, with a member. Take the run in which that member hears *a*, and the run
in which the last packet that it needed was lost on that side, so that nobody has heard *a* and no holder knows it to be safe. The survivors see the same in both, for as long as the fault lasts, and the same again if that side is dead.

- If they give *a* a place of their own, the first run has it in two places, and a phone that dials again hears it twice.
- If they drop it, the second run loses it.
- If they keep it back, *b* either waits for as long, or passes it.

Having *a*'s own gateway acknowledge its place first only moves the doubt to that acknowledgment, for two more hops. The one way out is a majority of the judges as every room's keepers, so that eight machines would carry all of a cluster's messages.

Once *a* is late, a phone that has joined again is a member at *a*'s place. To leave *a* out for it would be a gap in the one order. Nor can a gateway know a phone that has dialled again.

### Nor is every message heard

A member that is cut off from its room gets code 3, since its gateway cannot know whether the log lives, and silence would be a stall. From then on the room has no such member, and a new one is owed nothing from before its greeting.
To give it those messages, the room would need a history and a phone a place to ask from, which the calls do not have. The message is in the order, and a FIN confirms only that.
`a_message_is_heard_although_its_only_listener_is_cut_off_until_it_has_had_code_3` is expected to fail.

## The rules

- `replica/aside.rs` takes the seat out of the queue, and asks every gateway about the lost log. A replica does not know the keepers.
- `homes/ended.rs` answers with each sender's last number that any gateway has read. Only the copy that [turns out to be the log](second-copy.md#when-all-keepers-have-been-out) does.
- A lapsed copy was dropped after 2.5 s without its other keeper, so keepers that returned in turn lost both. It now only stands aside.
- Both sides end their wait by a `Canvass`: each listed gateway has said that it has no copy, or no doubt. No timer does.

## What failed on the way

| Mistake | Found by |
|---|---|
| A seat that came back to the queue kept its count of sent bytes, and panicked | A scripted test |
| The checker's exception missed a member whose sent messages had all been given, so that only its unsent ones waited | 5 of 600 seeds |
| A successor [dropped a log](bugs/known-1-reader-unknown-to-a-successor.md) that a gateway beside the last home had published to | 1 of 400 splits |
| **I took what both keepers had for given**, and thought that wrong only in a log's last instant. [Mute keepers](bugs/asides-1-mute-keepers.md) go on for a second. | A tester, on real processes |
| Lapsed keepers [all dropped their copies](bugs/known-1-gone-is-not-went-on.md) | 2 of 400 splits |
| The exception missed a member that had moved with its doubt | 1 of 400 seeds |
| A new home [took all that it had for read](bugs/split-90019-heavy-loss.md) | 1 of 950 splits |

## Cost

Nothing is sent or held without such a fault. Not timed.

While a dead keeper is neither restarted nor off the list, its rooms' members' last messages stay in memory, and their gateways cannot exit cleanly. Those that had not been
sent went to the next log at once before, and now wait too.

## What is left

- An entry is not given again once any gateway has come to its place in the old log, even if no member heard it.
  The same holds for all that was sent to a gateway which has since restarted, or has dropped 4,096 more replicas in that shard.
- A late message [surprises](bugs/asides-4-rejoiner-hears-itself.md) a phone that has joined again.
- If a keeper dies, the other's copy serves [only if no third gateway has failed](bugs/known-1-one-keeper-dies.md).
- A 0.2.0 gateway neither asks nor answers.
