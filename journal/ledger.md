# One ledger for each room

[One seat for each call of `join`](one-seat-for-a-join.md) and [history by length](history-by-length.md) have later changes.

## The problem

[Rooms that resume](resuming-rooms.md) need state beside their log: who may publish, how many of a player's messages the log has, who is present, and what
a player has missed. Raw groups need part of the same. Every copy of a shard must reach the same state from the same entries.

In the prototype, history was the main cost. A 40-byte message took 144 bytes, as a struct and a buffer of its own. With two copies and 500,000 messages a second,
10 s would take 480 MB even when packed into 48 bytes, and 2 minutes 5.8 GB. A seat took 122 bytes. Seats were searched in a list, and each gateway's own timer sent leaves.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A state machine for each shard, or for each room | The first was written first, with a set of timers, a count of rooms for each gateway, and a floor above which a new room counted. | Each room. The log can then save, sweep and forget in bounded steps, and those three mechanisms went. |
| A room that is forgotten and made again | Count on from the shard's floor, or take another log ID. | Another ID, from the shard's ID and the entry's index. An old position is then a gap, and an old seat number means nothing. |
| What a copy may decide alone | Replicate trimming, or let each copy trim. | Each trims its own history, so memory pressure on one gateway needs no agreement. Nothing else may depend on it: a room is forgotten with its last seat, whatever history is left. |
| Timers | Each gateway's own, or the leader's. | The leader appends a tick when a room says that one is due. A grace comes with the join, so copies cannot differ in it. |
| A turn's name | 8 random bytes, or the gateway's own number. | The gateway's number, which is 1 to 3 bytes. The log names the source of each entry, so one gateway cannot use another's turn. |
| A seat that has left or was kicked | Drop it, or keep where it ended. | Keep it for 10 minutes. A phone that lost its END, or was kicked in a tunnel, gets the replay up to that place, and so knows every fate. |
| A resume by a device that no longer has the seat | The prototype gave it a new seat if the player was absent. | It is told that it was replaced. Otherwise a second device that was away would come back in after a kick. |
| Who was present at a late joiner's start | The list at the head, or at the start. | At the start, by undoing the replay's joins and leaves. The replay then leads to the present list. |
| Raw groups' messages | Numbered by their seat, as players' are. | They use `Post`, which has no seat and no number. A fence would drop a stock phone's message that its gateway had acknowledged, and the log already takes each of a gateway's entries once. |

## Packing the history

A record is three varints (length and kind, author, time since the record before) and its bytes. Records fill chunks of 2 KiB, which are dropped whole,
so trimming parses nothing, and a replay finds its start by a binary search and one chunk's scan.

A ring of bytes was not built. It grows by doubling, so it would hold up to twice its contents, and trimming would have to parse each record.

With 40-byte messages for 130 s, at the default limits (`history_is_packed_and_lasts_from_ten_seconds_to_two_minutes`):

| Room | Messages a second | Kept | Bytes a message |
|---|---|---|---|
| Players | 20 | 120 s | 45.3 |
| Players | 100 | 59 s | 45.5 |
| Players | 1,000 | 10 s | 45.0 |
| Raw group | 20 | 10 s | 50.0, with the unfilled last chunk |

Those messages had no author, and an author below 128 takes the same byte. A seat takes 104 bytes with a name of up to 16, and a room about 250 beside its seats.

## Bounding replays

Every copy builds a join's replay, although only the leader sends it, and a replay is up to 4 MiB. The first bound was a rate of joins for each connection.
That still let one player ask for 128 replays at once. The gateway cannot charge for their length either, since a phone can reset the stream before the answer.

So the ledger charges the member: the longest history in 10 s, after two at once, and past that a gap. The account is not replicated, which is safe because all that it
can do is what trimming does. It is kept for each member and not for the room, or one player could give the others gaps.

## A dead session's late join

At first any first join of another instance took the seat. A test on real processes found the flaw. A session's join waited at a gateway that was cut off, the app
was restarted and entered elsewhere, and when the cut healed the old join replaced the living session for good (1 of 144 phones).

| Option | Why not, or what it costs |
|---|---|
| The gateway stamps the join with its clock | A paused gateway reads the dead join from its socket later, and stamps it as new. |
| The phone stamps it | A device whose clock is behind could never take its seat. |
| The ledger takes the instance's second join | Two gateways on the wrong side of a split may each hold one. |
| The ledger names the seat, and only a join that names it too replaces it | Chosen. The gateway names it only in a JOIN that it reads after that answer, on the same connection. It costs a round trip when a player changes session, and clients need no change. |

## What it does not do

- With a gap, a phone learns only the last refused number. Its earlier undecided messages are unknown, although the log has decided them.
- A tick looks at each seat of its room, up to once a second.
