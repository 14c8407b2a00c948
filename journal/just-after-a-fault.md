# A close and a reset just after a fault

[One run of 0.2.0](outside-check-of-0.2.0.md#the-last-two-runs) had two findings that were never traced, and stood as known-12. Its record is gone, and so is its cluster. So we read
what can cause each today, and aimed scenes at both. Neither shows. What happened in that run remains an inference.

## A close over TCP that ended as undelivered

It ended 9 ms after its last message, 1 s into another gateway's pause. A close waits 10 s for ACKs, so only `has_discarded` can end one that soon, and the only thing that a gateway
can do to set it is to stop a stream. In 0.2.0 a home went out after about 1 s of silence, and that stopped every member with an unconfirmed message. The times fit, the tunnel plays no part,
and "undelivered" was then the right answer. The phone recorded no stops, so the judge could not know. It does now.

Today a pause or a cut stops nobody: messages wait on their gateway. `Seat::lose_message` is reached only when a message can have no answer, or a moved member finds a gap.

`run_ferry_closes` has 24 phones talk in rooms through ferries. One gateway of three is paused or cut off for 0.3 to 9 s, and the phones close in turn, 16 during the fault and 8 just after it.
In 1,000 seeds all 24,000 closes were delivered, and the gateways had published every byte. The tests keep 24 seeds.

The scene was wrong twice, each time with "delivered" and bytes missing:

| Mistake | Why the product was right |
|---|---|
| It relayed with `Group::publish`, and left refused bytes unread | Only a `Member`'s bytes are offered again when there is room. |
| Its phone kept the default `on_read_failed` | That resets the phone's own sending half after code 3, and a close does not answer for a stream that its own end has reset. |

The first was not traced apart from the second, which may explain both. A second reader refused the second verdict: the application had chosen no reset, so the default misled it.
A close now answers for what that default gives up (`a_close_answers_for_bytes_that_the_default_hook_has_reset`).

## A slow member that was reset early

It joined 54 ms after a cut had healed, and had code 1 after 1.6 s. Strikes take 3 s below 4 MiB, so this was the rule for a small group's member that gives no credit, which needs 256 KiB owed.
The judge found less, but it did not count a burst from before the join. A replica of 0.2.0 that was catching up could add one.

Today a join is an entry in the room's log, and the member is owed only what follows that entry. `a_member_that_joins_just_after_a_pause_or_a_cut_is_reset_only_past_its_bound` plays 40 scenes:
a pause or a cut of 1.2 or 8.5 s under a flood, and a join 10 to 500 ms afterwards, on that gateway or the leader's. The member reads nothing for 5 s, beside one that reads at once.
Neither hears a byte of the flood. Within the bound the slow one is never reset, and gets all that the quick one did. It is reset only where the returning gateway had itself held 600 KB, which
entered the log after the join, and which the quick member heard. That is [the stated limit](../docs/limits.md).
