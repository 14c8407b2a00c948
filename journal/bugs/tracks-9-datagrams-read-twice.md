# After an unanswered move both gateways read the same datagrams

**Found by** a model that ran other testers' leads.

**How it showed.** 12 and 4 datagrams were read twice after a cut of 4 s.

**Cause.** Unread datagrams are in the record, which both ends restored.

**Fix.** A cut [gives no record back](../unanswered-moves.md). One that does come back has no datagrams, since they may be lost but not repeated.

**Test.** `no_datagram_is_read_twice_after_an_unanswered_move`, which failed before.

**Its script** read 0 of 59,559 datagrams twice, in one run. It is a race, which showed in 1 run of 7.

**Cost.** None.
