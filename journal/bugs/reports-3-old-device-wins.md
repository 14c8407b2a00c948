# reports-3: after a lost log, a player's old phone threw out its tablet

**Found by** a model that followed users' reports.

**How it showed.** A tablet had replaced a phone that had no signal. The gateway restarted, the phone resumed first, and the tablet ended as `Replaced`.

**Cause.** In a new log the first resume got the seat.

**Fix.** A replacement now takes an index in the room's order, which the old device never hears. So the new device's position is the later one. A seat that a resume has made yields to a resume from later in the same epoch. This needs nothing of phones, so it holds for those of 0.3.0.
If the two positions are of different lost epochs, the first to resume still wins. Epochs that begin with the time of day would order those too. That was not built. And a new device that is still amid its first replay when the log is lost has the earlier position, so it yields.

**Test.** `the_device_that_had_replaced_another_keeps_its_seat_when_the_log_is_lost` in the ledger's `tests/seats.rs`, which failed before.

**Cost.** Each replacement sends the room's members one byte.
