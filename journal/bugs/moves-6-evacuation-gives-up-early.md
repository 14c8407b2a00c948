# An evacuation drained movable phones before its sweep had come to them

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 100 phones behind 7,000 that could not move were all drained after 3 s.

**Cause.** Connections that cannot move spent the pace, and 3 s without a wish counted as nowhere to go.

**Fix.** Only a wish spends the pace, and patience lasts while the first round is still looking for one.

**Test.** `an_evacuation_moves_the_phones_that_come_behind_many_that_cannot_move`, which failed before.

**Its script** moved 100 of 100.

**Cost.** A step looks at up to 1,024 connections. Not timed.
