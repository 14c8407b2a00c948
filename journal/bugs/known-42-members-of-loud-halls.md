# known-42: members of loud halls waited three rounds

**Found by** a model that measured overload.

**How it showed.** With rounds of about 1 s, lines and echoes waited 3.1 to 5.1 s.

**Cause.** A member first waited for its hall's sweep. If it had datagrams waiting, as nearly all have, the visit sent nothing, and it waited for its own turn too.
That turn could then skim away the phone's ACKs, which nobody repeats, so its window stayed full for a third round.

**Fix.** In long rounds a visit sends. A turn skims only while half of the window is free.

**Test.** `echoes_and_lines_keep_moving_in_loud_halls`, which now plays eight starts and allows 2.5 s. Its longest wait fell from 2.9 to 2.2 s. [The real runs](../places-for-a-round.md#the-cases).

**Cost.** In long rounds, one more send for each member, and a few more datagrams opened. Not measured alone.
