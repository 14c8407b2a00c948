# An evacuation offered its phones only to a sibling that refused them

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 47 of 100 phones were drained, although another sibling had room.

**Cause.** Each connection was bound to the less busy of two siblings before that had said anything.

**Fix.** A connection goes to whoever [grants](../places-are-granted.md) a place. One that was refused is next offered to another sibling.

**Test.** `an_evacuation_takes_the_busier_sibling_if_the_other_is_full_or_refuses_or_is_cut_off`, which moved 2 of 60 before.

**Its script** moved 100 of 100 in 1 s.

**Cost.** Each batch of moves waits a round trip for its grant, as it did for the sign of life before. Not timed.
