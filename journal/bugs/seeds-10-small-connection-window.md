# Lower priorities waited for many round trips in a small connection window (seeds-10)

**Found by** the simulator (seed 2200144397 at `7960d35`, `P5 progress`), and traced by a model.

**How it showed.** With a connection window of 4,096 bytes, and a gateway that answered every 300 to 600 ms, a stream got nothing for 6.5 s while its siblings sent 19 KB.

**Cause.** The line is owed a turn once 8,400 bytes of messages, or twice that of a higher priority, have passed it. That was two to four whole windows for each waiting stream.

**Fix.** In a window of 8 KiB or less, what passes counts two to four times. With that change alone at `7960d35`, the seed passes, and the stream moves after 2.2 s.

**The fix's own fault** (seed 3100101963 at `39e014a`, `P5 turn`). The line was then overdue in every round trip. Its turns, and a higher priority's, took all of the credit, and went only to
bulk data, so a waiting message of the lower priority starved. In such a window a message that has waited longest now has that turn.
`a_message_moves_beside_downloads_of_two_priorities_…` failed before.

**Wrong guess.** We first took it for a fault of the rule, and counted an overload's slow round trips in the siblings' excuse. A second reader refused that: the credit was used up, but none
went to the line, and no other rule bounds such a wait under overload. The rule is as it was.

**Test.** `lower_priorities_get_their_eighth_of_a_small_connection_window` in `moorline-core/tests/faults/progress.rs`. Before, the last of three streams waited for 39,668 bytes.

**Cost.** In such a window a higher priority leaves more than an eighth. The test allows a third. Larger windows are unchanged.
