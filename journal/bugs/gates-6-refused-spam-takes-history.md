# gates-6: refused spam emptied a quiet room's history

**Found by** a model that tested guards and bad input.

**How it showed.** Beside 3,500 refusals a second, a player who was away for 35 s missed the one line that was said.

**Cause.** Each refusal is a record of the history and a frame to each member, and cost its sender no more than a short message.

**Fix.** A refusal counts as at least 2 KiB, so by default a player has 128 a second.

**Test.** `refusals_and_needless_asks_count_against_the_rate`. It failed on 0.3.0.

**Cost.** A connection with more refusals than that is slowed in all of its rooms.
