# A tick that moved between machines followed their wall clocks

**How it showed.** [On separate machines](../cluster-on-machines.md) whose wall clocks were 3 s, 90 s and an hour off, five replacements under 20,000 phones left
1,224 tick streams stalled by the rule of `moorline phones`. A tick of 15 s was silent for over 25. No record was skipped or repeated, so the other checker passed.

**The cause.** The manual says to save no reading of the clock for a move, and `moorline gateway` saved one: a tick's start, in Unix time. A target
whose clock was behind waited up to a whole period from the move, and again at each further move. One that was ahead sent the record at once.
Gateways in namespaces share a wall clock, so no test could see it.

**The fix.** A tick is saved with its age. That delays it by the time that the record takes between the gateways, which the wall clock had hidden.

**The test.** `a_tick_moves_with_its_age_and_no_reading_of_a_clock`, and the same run on separate machines.
