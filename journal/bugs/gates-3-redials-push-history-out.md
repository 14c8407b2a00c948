# gates-3: a player that dialled again pushed a room's history out

**Found by** a model that tested guards and bad input.

**How it showed.** It published 4.8 MB in 16 dials and 0.3 s, and a player who was away meanwhile had a gap.

**Cause.** The limit belonged to the connection, and each began with a second's worth.

**Fix.** A stay in a room has the same limit too. It begins with what the player can have saved up since its last message there, which the ledger tells in the welcome, and a message must be paid for in advance. Each join fences the last, so a player has one such stay at a time.

To begin every stay empty would need nothing of the ledger, but would delay each newcomer's first long message. To let one message pass in any case would give each dial 64 KiB.

**Test.** `a_player_earns_no_new_burst_in_a_room_by_dialling_again`. It failed on 0.3.0.

**Cost.** After a quick resume a busy player lacks its burst for up to a second. Two more divisions for each message. Not timed.

**What is left.** The limit on joins still belongs to the connection. The ledger bounds each player's replays.
