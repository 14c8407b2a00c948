# Each failed try of a move lifted the receive rate

**Found by** a model that tested moves between gateways from outside.

**How it showed.** Phones whose packets landed on a sibling were read at 25,000 to 45,000 bytes a second, against a limit of 10,000.

**Cause.** Each try offered all that had arrived, and the debt was cut off at 2 s.

**Fix.** A move that follows packets, which the peer can bring about, never lifts the rate. Any other lifts it only once the last debt is paid, and the whole debt is kept.

**Test.** `packets_that_land_on_a_sibling_do_not_lift_the_receive_rate` and `tries_that_a_handler_asks_for_gain_nothing_on_the_receive_rate`, which failed before.

**Its script** read 10,000 bytes a second from each phone.

**Cost.** A phone that stays over its limit does not follow its packets, and after an evacuation it waits out what it was let through.
