# freezes-8: after a roll-back, one late `finish` loses the posts behind it

**Found by** a model that tested the fixes of take-overs.

**How it shows.** A deploy, a roll-back to 0.2.0, and then `finish(a)` and `post(b)` in the first process: 3 of 3 phones read a clean end of b without the post. `is_complete` was false. c7952fda caused it.

**Cause.** Whether calls may be sent late goes by the first successor's version, but they go to whoever serves now. 0.2.0 cannot read one, and that closes the way for all.

**Fix.** A delivery that has calls begins with one, so 0.2.0 refuses it before it has applied anything. The old process then does without calls, as after a hand-over to 0.2.0:
those that wait reset their streams and make `is_complete` false, and the posts go on. Asking each successor for its version would have needed a message that 0.2.0 also refuses.

**Test.** `a_late_finish_that_meets_a_roll_back_resets_its_stream_and_costs_no_other_post` failed with the fix turned off. The finder's script and its control pass.

**Cost.** 0.2.0 logs one failed take-over, and rests for 50 ms.
