# trails-13: a kick wore off while its player's app slept

**Found by** a model that followed earlier testers' leads.

**How it showed.** An app slept for 615 s after a kick, and then went on in the room.

**Cause.** An ended seat was forgotten after 10 minutes, and a resume that finds no seat gets a new one.

**Fix.** A kick or a close is kept for a day, until the phone acknowledges the stream's end. The gateway then tells the room, which keeps it for 10 minutes more.
A player's seat may be forgotten or replaced before the verdict, so in such a room a kick and a close's mark last a day whoever acknowledges them.
An app that sleeps for longer still comes back: see [chronicle-5](chronicle-5-lost-log-forgets-kicks.md).

**Test.** `a_verdict_waits_for_a_player_that_sleeps` in the ledger's `tests/seats.rs`, which failed before, and the simulator's `resume::seat_tests`. Its second test found that a phone resets its half as it hears END, which hid its ACK.

**Cost.** One more command for each member of a closed room.
