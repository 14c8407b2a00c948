# overload-10: under memory pressure, our pause ended readers' streams

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** With 68% held, a pause of 2 s reset 14 phones that were reading.

**Cause.** Two of the budget's rules went by a stream's age, while the credit that would end its wait lay unopened.

**Fix.** They apply only to a connection with nothing waiting here, and not within its patience of a stall. The rule that watches
whole connections gives a strike only after a turn.

**Test.** `a_reader_whose_credit_lay_through_our_pause_is_not_reset` in `moorline-core/tests/streams/pressure.rs`.

**Cost.** Peers that have stopped go a second later after a stall.
